/**
 * One member of a Raft group, on Apache Ratis. A member never outlives its process: a disk may have
 * been rolled back, so what an earlier run left on it is read, but never votes again.
 */
@NullMarked
package org.seqshard.cluster.catalog.raft;

import org.jspecify.annotations.NullMarked;
