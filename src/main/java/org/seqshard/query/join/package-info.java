/**
 * Makes every scan right, whatever the halo. What one bin can decide goes to the shards, and only
 * to the ranges that it needs. For the rest, rows are brought together here by sample and chrom, on
 * disk.
 */
@NullMarked
package org.seqshard.query.join;

import org.jspecify.annotations.NullMarked;
