package org.seqshard.index.suffix;

/**
 * What a seek's seeds are chosen for.
 *
 * @param slack the mismatches to allow beyond the probe's: 0 or 1
 * @param entries rounded to its top two bits, so that plans outlive small loads
 * @param callsForChance whether a candidate that is found by chance costs a call to its bin range.
 *     In a batch, or within that range, it does not.
 */
public record SeekTarget(int stride, int slack, long entries, boolean callsForChance) {
  public SeekTarget {
    long top = Long.highestOneBit(entries);
    entries &= top | top >>> 1;
  }
}
