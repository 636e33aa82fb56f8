package org.seqshard.index.text;

import org.seqshard.index.store.BlockBatch;

/**
 * Brings pages of mapped files, with their checksums, into the CPU's cache many at a time. Java has
 * no prefetch instruction, but in a tight loop of independent reads a miss was measured at 20 ns,
 * against 270 for one that the next read depends on. Not thread-safe.
 */
public final class Prefetch {
  private static final int CAPACITY = BlockBatch.MOST_BLOCKS;

  private final Part[] parts = new Part[CAPACITY];
  private final int[] pages = new int[CAPACITY];
  private final BlockBatch batch = new BlockBatch();
  private int size;

  @SuppressWarnings("UnusedVariable")
  private long kept;

  /** Takes a page that is not the short last one of its file. */
  void add(Part part, int page) {
    if (size > 0 && pages[size - 1] == page && parts[size - 1] == part) {
      return;
    }
    parts[size] = part;
    pages[size++] = page;
    if (size == CAPACITY) {
      run();
    }
  }

  /** Takes what was read only to load it, so that the compiler cannot drop the reads. */
  public void keep(long read) {
    kept += read;
  }

  /** Reads and checks whatever has been added. */
  public void run() {
    int count = size;
    if (count == 0) {
      return;
    }
    size = 0;
    int read = 0;
    for (int i = 0; i < count; i++) {
      read += BlockBatch.touch(parts[i].file(), parts[i].pageAt(pages[i]));
    }
    keep(read);
    batch.start(count);
    for (int i = 0; i < count; i++) {
      batch.add(parts[i].file(), parts[i].pageAt(pages[i]));
    }
    boolean passes = batch.passes();
    for (int i = 0; i < count; i++) {
      if (passes) {
        parts[i].passed(pages[i]);
      } else {
        parts[i].check(pages[i]);
      }
    }
  }
}
