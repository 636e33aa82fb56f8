package org.seqshard.index.bins;

import java.util.concurrent.Semaphore;

/**
 * Heap for one genome's list of contigs. A million of them take about 450 MB, so in each process
 * only one genome at a time may have many. Not thread-safe.
 */
public final class ContigRoom implements AutoCloseable {
  private static final long MANY_CONTIGS = 30_000;
  private static final long MANY_HEADER_CHARS = 4 << 20;
  private static final Semaphore MANY = new Semaphore(1, true);

  private boolean held;

  /** Waits until there is room for this many. */
  public static ContigRoom of(long contigs) {
    var room = new ContigRoom();
    room.growTo(contigs, 0);
    return room;
  }

  public static boolean isTakenBy(long contigs) {
    return contigs > MANY_CONTIGS;
  }

  private ContigRoom() {}

  void growTo(long contigs, long headerChars) {
    if (!held && (isTakenBy(contigs) || headerChars > MANY_HEADER_CHARS)) {
      MANY.acquireUninterruptibly();
      held = true;
    }
  }

  @Override
  public void close() {
    if (held) {
      held = false;
      MANY.release();
    }
  }
}
