package org.seqshard.index.text;

import static org.seqshard.store.FileFormat.BLOCK_BYTES;
import static org.seqshard.store.FileFormat.BYTE;

import java.lang.foreign.MemorySegment;
import org.seqshard.store.StoredFile;

/**
 * Brings pages of mapped files, with their checksums, into the CPU's cache many at a time. Java has
 * no prefetch instruction, but in a tight loop of independent reads a miss was measured at 20 ns,
 * against 270 for one that the next read depends on. Not thread-safe.
 */
public final class Prefetch {
  private static final int LINE_BYTES = 64;
  private static final int CAPACITY = 64;

  private final StoredFile[] files = new StoredFile[CAPACITY];
  private final long[] pages = new long[CAPACITY];
  private int size;

  /** Keeps the compiler from dropping the reads. */
  private int sum;

  void add(StoredFile file, long page) {
    if (size > 0 && pages[size - 1] == page) {
      return;
    }
    files[size] = file;
    pages[size++] = page;
    if (size == CAPACITY) {
      run();
    }
  }

  /** Reads whatever has been added. */
  public void run() {
    int read = sum;
    for (int i = 0; i < size; i++) {
      MemorySegment body = files[i].unchecked();
      if (pages[i] + BLOCK_BYTES <= body.byteSize()) {
        MemorySegment page = body.asSlice(pages[i], BLOCK_BYTES);
        for (int line = 0; line < BLOCK_BYTES; line += LINE_BYTES) {
          read += page.get(BYTE, line);
        }
        read += files[i].touchChecksum(pages[i]);
      }
    }
    sum = read;
    size = 0;
  }
}
