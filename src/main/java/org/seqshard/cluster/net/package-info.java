/**
 * Calls between nodes, and what they show of each peer's health. Both ends of a connection prove
 * that they know the cluster's secret. Callbacks run on a few shared network threads and must never
 * block.
 */
@NullMarked
package org.seqshard.cluster.net;

import org.jspecify.annotations.NullMarked;
