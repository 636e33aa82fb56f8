package org.seqshard.index.suffix;

import static org.seqshard.index.suffix.RunLayout.LINE_ENTRIES;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Candidate;

/**
 * Takes the entries that have passed one sieve through the other, then reads their rests and gives
 * the candidates. It works in stages, as {@link BucketReads} does.
 */
final class Passes {
  private final Run run;
  private final RunRows rows;
  private final Lines sieves;
  private final @Nullable NearMisses doubted;
  private final LongConsumer sink;
  private final SeedMatcher[] matchers;
  private final int[] mismatches;
  private final int[] firstBucket;
  private final int[] endBucket;
  private final int[] lines;
  private final int[] passing;
  private final long[] lineAt;
  private int size;

  /** If those are doubted: {@link EntryTest#nearMiss} of each entry of the current line. */
  private final long[] nearMisses = new long[LINE_ENTRIES];

  Passes(Run run, int batch, @Nullable NearMisses doubted, LongConsumer sink) {
    this.run = run;
    this.rows = new RunRows(run);
    this.sieves = run.lines();
    this.doubted = doubted;
    this.sink = sink;
    this.matchers = new SeedMatcher[batch];
    this.mismatches = new int[batch];
    this.firstBucket = new int[batch];
    this.endBucket = new int[batch];
    this.lines = new int[batch];
    this.passing = new int[batch];
    this.lineAt = new long[batch];
  }

  /** Queues entries of one line, which lie in some buckets with so many known mismatches. */
  void add(SeedMatcher matcher, int first, int end, int known, int line, int entries) {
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
        rows.readSifted(lines[i], passing[i]);
        report(matchers[i], accepted(i));
      }
    }
    size = 0;
  }

  private int accepted(int i) {
    SeedMatcher matcher = matchers[i];
    EntryTest test = matcher.entryTest();
    if (!matcher.tellsApart(run.layout(), firstBucket[i], endBucket[i] - 1)) {
      return accepted(test, firstBucket[i], passing[i]);
    }
    int accepted = 0;
    int lineRow = lines[i] * LINE_ENTRIES;
    for (int rest = passing[i], bucket = firstBucket[i]; rest != 0; ) {
      bucket = run.bucketOf(row(i, rest), bucket, endBucket[i]);
      int beyond = -1 << Math.min(LINE_ENTRIES, run.firstRow(bucket + 1) - lineRow);
      accepted |= accepted(test, bucket, rest & ~beyond);
      rest &= beyond;
    }
    return accepted;
  }

  private int accepted(EntryTest test, int bucket, int entries) {
    long firstKey = run.layout().firstKey(bucket);
    int accepted = 0;
    for (int rest = entries; rest != 0; rest &= rest - 1) {
      int place = Integer.numberOfTrailingZeros(rest);
      accepted |= test.accepts(firstKey | rows.keyTail(place), rows.left(place)) & 1 << place;
      if (doubted != null) {
        nearMisses[place] = test.nearMiss(firstKey | rows.keyTail(place), rows.left(place));
      }
    }
    return accepted;
  }

  private void report(SeedMatcher matcher, int accepted) {
    for (int entries = accepted; entries != 0; entries &= entries - 1) {
      int place = Integer.numberOfTrailingZeros(entries);
      long pointer = rows.pointer(place);
      int offset = Entry.offset(pointer) - matcher.seed.start();
      if (offset < 0) {
        continue;
      }
      long candidate = Candidate.of(Entry.family(pointer), offset, Lookup.pattern(matcher.lookup));
      if (doubted != null && nearMisses[place] != 0) {
        doubted.add(candidate, matcher.probe, nearMisses[place]);
      } else {
        sink.accept(candidate);
      }
    }
  }

  /** The row of the first of some entries of a queued line. */
  private int row(int i, int entries) {
    return lines[i] * LINE_ENTRIES + Integer.numberOfTrailingZeros(entries);
  }
}
