package org.seqshard.index.bins;

import org.seqshard.common.BulkMemory;

/**
 * Heap for one genome's list of contigs. A million of them take about 450 MB, so in each process
 * only one genome at a time may have many.
 */
public final class ContigRoom {
  private static final long MANY_CONTIGS = 30_000;
  private static final long MANY_HEADER_CHARS = 4 << 20;

  private ContigRoom() {}

  /** Waits until the present task of {@link BulkMemory} may have this many. */
  public static void await(long contigs) {
    await(contigs, 0);
  }

  public static boolean isTakenBy(long contigs) {
    return contigs > MANY_CONTIGS;
  }

  static void await(long contigs, long headerChars) {
    if (isTakenBy(contigs) || headerChars > MANY_HEADER_CHARS) {
      BulkMemory.expectMuch();
    }
  }
}
