/**
 * The commands. Results go to standard output, all else to standard error, and the exit code tells
 * the kind of failure.
 */
@NullMarked
package org.seqshard.tools.cli;

import org.jspecify.annotations.NullMarked;
