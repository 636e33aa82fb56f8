package org.seqshard.index.text;

/**
 * Brings pages of mapped files, with their checksums, into the CPU's cache many at a time. Java has
 * no prefetch instruction, but in a tight loop of independent reads a miss was measured at 20 ns,
 * against 270 for one that the next read depends on. Not thread-safe.
 */
public final class Prefetch {
  private static final int CAPACITY = 32;

  private final Part[] parts = new Part[CAPACITY];
  private final int[] pages = new int[CAPACITY];
  private int size;

  /** Keeps the compiler from dropping the reads. */
  private int sum;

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

  /** Reads whatever has been added. */
  public void run() {
    int read = sum;
    for (int i = 0; i < size; i++) {
      read += parts[i].touch(pages[i]);
    }
    sum = read;
    for (int i = 0; i < size; i++) {
      parts[i].check(pages[i]);
    }
    size = 0;
  }
}
