package org.seqshard.index.suffix;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.seqshard.index.suffix.RunLayout.BLOCK_LINES;
import static org.seqshard.index.suffix.RunLayout.LINE_ENTRIES;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.seqshard.common.WorkMemory;

/**
 * A checked copy of the table and the right sieves of a stretch of buckets, which rules out most
 * reads at a tenth of their cost. It pays when a batch would read most of those lines anyway.
 */
final class Sweep {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  /** Copying this many lines takes as long as a look-up's reads do without the copy. */
  private static final int LINES_FOR_A_LOOKUP = 40;

  private static final int MIN_LOOKUPS = 8;

  /** Under 4 MB. */
  private static final int MAX_LINES = 60_000;

  /** Compared between one branch and the next: enough for most buckets. */
  private static final int STEP_BYTES = 3 * Long.BYTES;

  private final Run run;
  private final Lines lines;
  private final WorkMemory.Peak memory = new WorkMemory.Peak();
  private byte[] copy = {};
  private int firstBucket;
  private int endBucket;

  /** Where bucket 0 and row 0 would be in the copy. */
  private int tableAt;

  private int sievesAt;

  Sweep(Run run) {
    this.run = run;
    this.lines = run.lines();
  }

  /** Moves on to the buckets from first up to end, if that pays for so many look-ups. */
  void cover(int first, int end, int lookups) {
    endBucket = 0;
    if (lookups < MIN_LOOKUPS || first >= end) {
      return;
    }
    int tableLines = end / Lines.INTS - first / Lines.INTS + 1;
    int firstLine = run.firstRow(first) / LINE_ENTRIES;
    int endLine = Math.ceilDiv(run.firstRow(end), LINE_ENTRIES);
    int allLines = tableLines + endLine - firstLine;
    if (allLines > Math.min(MAX_LINES, (long) LINES_FOR_A_LOOKUP * lookups)) {
      return;
    }
    if (copy.length < (allLines + 1) * Lines.BYTES) {
      memory.reach((allLines + 1L) * Lines.BYTES);
      copy = new byte[(allLines + 1) * Lines.BYTES];
    }
    int at = lines.copy(run.bucketAt(first), tableLines, copy, 0);
    tableAt = -(first / Lines.INTS) * Lines.BYTES;
    sievesAt = at - firstLine * Lines.BYTES;
    for (int line = firstLine; line < endLine; ) {
      int count = Math.min(endLine - line, BLOCK_LINES - line % BLOCK_LINES);
      at = lines.copy(run.sievesAt(line, false), count, copy, at);
      line += count;
    }
    firstBucket = first;
    endBucket = end;
  }

  /**
   * Whether it is certain that no entry in some buckets passes a sieve. It also compares lines'
   * hashes and a few later entries, which at worst makes it uncertain.
   */
  boolean rulesOut(Sieve sieve, int first, int end, int known) {
    if (first < firstBucket || end > endBucket || sieve.left) {
      return false;
    }
    long bias = sieve.bias(known);
    int at = sievesOf(first);
    int endAt = sievesOf(end);
    do {
      long failing =
          sieve.failing((long) LONGS.get(copy, at), bias)
              & sieve.failing((long) LONGS.get(copy, at + Long.BYTES), bias)
              & sieve.failing((long) LONGS.get(copy, at + 2 * Long.BYTES), bias);
      if (failing != Sieve.ALL_FAILING) {
        return false;
      }
      at += STEP_BYTES;
    } while (at < endAt);
    return true;
  }

  private int sievesOf(int bucket) {
    int row = (int) INTS.get(copy, tableAt + Integer.BYTES * (bucket + bucket / Lines.INTS));
    return sievesAt + Character.BYTES * row + Integer.BYTES * (row / LINE_ENTRIES);
  }
}
