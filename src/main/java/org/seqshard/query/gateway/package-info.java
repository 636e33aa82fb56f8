/**
 * Runs a scan across the cluster. Every range that the scan needs is ticked off exactly once, by
 * whichever replica answers first, or the query fails naming the ranges.
 */
@NullMarked
package org.seqshard.query.gateway;

import org.jspecify.annotations.NullMarked;
