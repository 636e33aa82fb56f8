/** A cluster of node processes on this machine, all described by one folder. */
@NullMarked
package org.seqshard.tools.cli.local;

import org.jspecify.annotations.NullMarked;
