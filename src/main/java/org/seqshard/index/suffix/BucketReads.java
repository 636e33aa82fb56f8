package org.seqshard.index.suffix;

import static org.seqshard.index.suffix.RunLayout.LINE_ENTRIES;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;

/**
 * Finds the entries in stretches of a run's buckets that pass a seed's first sieve. Nearly every
 * cache line that this reads is a miss, so it works in batches, stage by stage, and first touches a
 * stage's lines in a loop whose loads do not wait for one another.
 */
final class BucketReads {
  private static final int MAX_BATCH_READS = 128;
  private static final int USUAL_READS_A_LOOKUP = 8;
  private static final int USUAL_LINES_A_READ = 2;
  private static final int READS_FOR_A_PASS = 2;

  private final Run run;
  private final Cancellation cancellation;
  private final Lines sieves;
  private final Passes passes;

  private final SeedMatcher[] matchers;
  private final int[] mismatches;
  private final int[] firstBucket;
  private final int[] endBucket;
  private final int[] firstRow;
  private final int[] endRow;
  private int reads;

  private final int[] lineRead;
  private final int[] lineNumber;
  private final long[] lineAt;

  BucketReads(
      Run run,
      int lookups,
      @Nullable NearMisses doubted,
      Cancellation cancellation,
      LongConsumer sink) {
    this.run = run;
    this.sieves = run.lines();
    this.cancellation = cancellation;
    int batchReads = Math.min(MAX_BATCH_READS, USUAL_READS_A_LOOKUP * lookups);
    int batchLines = USUAL_LINES_A_READ * batchReads;
    this.passes = new Passes(run, batchReads / READS_FOR_A_PASS, doubted, sink);
    this.matchers = new SeedMatcher[batchReads];
    this.mismatches = new int[batchReads];
    this.firstBucket = new int[batchReads];
    this.endBucket = new int[batchReads];
    this.firstRow = new int[batchReads];
    this.endRow = new int[batchReads];
    this.lineRead = new int[batchLines];
    this.lineNumber = new int[batchLines];
    this.lineAt = new long[batchLines];
  }

  /** Queues some buckets, whose keys all have at least so many mismatches. */
  void add(SeedMatcher matcher, int first, int end, int known) {
    matchers[reads] = matcher;
    firstBucket[reads] = first;
    endBucket[reads] = end;
    mismatches[reads] = known;
    if (++reads == matchers.length) {
      flush();
    }
  }

  void finish() {
    flush();
    passes.flush();
  }

  private void flush() {
    findRows();
    int lines = 0;
    for (int read = 0; read < reads; read++) {
      boolean left = matchers[read].first.left;
      for (int line = firstRow[read] / LINE_ENTRIES; line * LINE_ENTRIES < endRow[read]; line++) {
        lineRead[lines] = read;
        lineNumber[lines] = line;
        lineAt[lines] = run.sievesAt(line, left);
        if (++lines == lineAt.length) {
          sift(lines);
          lines = 0;
        }
      }
    }
    sift(lines);
    reads = 0;
  }

  private void findRows() {
    for (int read = 0; read < reads; read++) {
      lineAt[2 * read] = run.bucketAt(firstBucket[read]);
      lineAt[2 * read + 1] = run.bucketAt(endBucket[read]);
    }
    run.touch(lineAt, 2 * reads);
    for (int read = 0; read < reads; read++) {
      firstRow[read] = run.firstRow(firstBucket[read]);
      endRow[read] = run.firstRow(endBucket[read]);
    }
  }

  private void sift(int lines) {
    cancellation.check();
    run.touch(lineAt, lines);
    for (int i = 0; i < lines; i++) {
      int read = lineRead[i];
      int passing = matchers[read].first.passing(sieves, lineAt[i], mismatches[read]);
      if (passing != 0) {
        passOn(read, lineNumber[i], passing);
      }
    }
  }

  /** Leaves out the line's entries of other buckets. */
  private void passOn(int read, int line, int passing) {
    int first = Math.max(0, firstRow[read] - line * LINE_ENTRIES);
    int end = Math.min(LINE_ENTRIES, endRow[read] - line * LINE_ENTRIES);
    int kept = passing & -1 << first & ~(-1 << end);
    if (kept != 0) {
      passes.add(matchers[read], firstBucket[read], endBucket[read], mismatches[read], line, kept);
    }
  }
}
