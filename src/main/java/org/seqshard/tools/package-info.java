/**
 * Programs that use a cluster from outside: the command line and its client, the reference,
 * synthetic cohorts and benchmarks.
 */
@NullMarked
package org.seqshard.tools;

import org.jspecify.annotations.NullMarked;
