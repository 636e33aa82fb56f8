/**
 * What makes nodes one cluster: their calls, the catalog that they agree on, and the copies of each
 * range.
 */
@NullMarked
package org.seqshard.cluster;

import org.jspecify.annotations.NullMarked;
