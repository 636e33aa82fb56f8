package org.seqshard.index.suffix;

import static org.seqshard.index.suffix.RunLayout.LINE_ENTRIES;

import java.util.function.LongConsumer;
import org.seqshard.index.dna.Candidate;

/**
 * Takes the entries that have passed one sieve through the other, then reads their rests and gives
 * the candidates. It works in stages, as {@link BucketReads} does.
 */
final class Passes {
  private final Run run;
  private final RunRows rows;
  private final Lines sieves;
  private final LongConsumer sink;
  private final SeedMatcher[] matchers;
  private final int[] mismatches;
  private final int[] firstBucket;
  private final int[] endBucket;
  private final int[] lines;
  private final long[] passing;
  private final long[] lineAt;
  private int size;

  Passes(Run run, int batch, LongConsumer sink) {
    this.run = run;
    this.rows = new RunRows(run);
    this.sieves = run.lines();
    this.sink = sink;
    this.matchers = new SeedMatcher[batch];
    this.mismatches = new int[batch];
    this.firstBucket = new int[batch];
    this.endBucket = new int[batch];
    this.lines = new int[batch];
    this.passing = new long[batch];
    this.lineAt = new long[batch];
  }

  /** Queues entries of one line, which lie in some buckets with so many known mismatches. */
  void add(SeedMatcher matcher, int first, int end, int known, int line, long entries) {
    matchers[size] = matcher;
    mismatches[size] = known;
    firstBucket[size] = first;
    endBucket[size] = end;
    lines[size] = line;
    passing[size] = entries;
    lineAt[size] = run.sievesAt(line, matcher.second.left);
    if (++size == matchers.length) {
      flush();
    }
  }

  void flush() {
    run.touch(lineAt, size);
    int touches = 0;
    for (int i = 0; i < size; i++) {
      passing[i] &= matchers[i].second.passing(sieves, lineAt[i], mismatches[i]);
      if (passing[i] != 0) {
        lineAt[touches++] = run.restAt(row(i, passing[i]));
      }
    }
    run.touch(lineAt, touches);
    for (int i = 0; i < size; i++) {
      if (passing[i] != 0) {
        decide(i);
      }
    }
    size = 0;
  }

  private void decide(int i) {
    int first = firstBucket[i];
    int end = endBucket[i];
    if (matchers[i].tellsApart(run.layout(), first, end - 1)) {
      first = run.bucketOf(lines[i] * LINE_ENTRIES, first, end);
      end = run.bucketOf(lines[i] * LINE_ENTRIES + LINE_ENTRIES - 1, first, end) + 1;
    } else {
      end = first + 1;
    }
    for (long entries = passing[i]; entries != 0; entries &= entries - 1) {
      int row = row(i, entries);
      decide(matchers[i], row, end == first + 1 ? first : run.bucketOf(row, first, end));
    }
  }

  private int row(int i, long entries) {
    return lines[i] * LINE_ENTRIES + Sieve.entry(entries);
  }

  private void decide(SeedMatcher matcher, int row, int bucket) {
    rows.moveTo(row);
    if (matcher.accepts(rows.key(bucket), rows.left())) {
      long pointer = rows.pointer();
      int offset = Entry.offset(pointer) - matcher.seed.start();
      if (offset >= 0) {
        sink.accept(Candidate.of(Entry.family(pointer), offset, Lookup.pattern(matcher.lookup)));
      }
    }
  }
}
