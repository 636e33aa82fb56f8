/**
 * Does the same work with a local cluster and with bowtie and bedtools, in one run, and compares
 * the answers and the CPU time. Ours is that of every node and the client.
 */
@NullMarked
package org.seqshard.tools.bench.peers;

import org.jspecify.annotations.NullMarked;
