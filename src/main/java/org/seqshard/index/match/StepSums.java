package org.seqshard.index.match;

import static org.seqshard.index.text.SampleSteps.BITMAP;
import static org.seqshard.index.text.SampleSteps.KIND_BITS;
import static org.seqshard.index.text.SampleSteps.MINUS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.text.SampleSteps;

/** Adds {@link SampleSteps} to the counts of a {@link Tally}, or takes them off. */
final class StepSums {
  private final long[] counts;
  private final BitmapSums wide;

  /** By how much more the ranges count each sample than the one before. */
  private final long[] rises;

  StepSums(long[] counts, BitmapSums wide) {
    this.counts = counts;
    this.wide = wide;
    this.rises = new long[counts.length + 1];
  }

  /** Takes steps, with a sign of 1 or -1, for the samples that a sure verdict passes. */
  void add(int[] steps, int from, int to, int sign, Verdict verdict) {
    if (verdict == Verdict.NO) {
      return;
    }
    long[] among = verdict == Verdict.YES ? null : verdict.passing();
    for (int at = from; at < to; ) {
      int step = steps[at++];
      int sample = step >>> KIND_BITS;
      int kind = step & ((1 << KIND_BITS) - 1);
      if (kind <= MINUS) {
        if (sample < counts.length) {
          long counted = among == null ? 1 : among[sample >>> 6] >>> sample & 1;
          counts[sample] += counted * (sign - 2 * kind * sign);
        }
        continue;
      }
      int end = steps[at++];
      if (kind == BITMAP || among != null) {
        addWide(sample, end, kind == BITMAP ? steps : null, at, sign, among);
        at += kind == BITMAP ? (end - sample) / Integer.SIZE : 0;
      } else {
        addRange(sample, end, sign);
      }
    }
  }

  private void addRange(int first, int end, int sign) {
    rises[Math.min(first, counts.length)] += sign;
    rises[Math.min(end, counts.length)] -= sign;
  }

  /** Takes a bitmap's halves from an index on, or with none, all from one sample up to another. */
  private void addWide(
      int first, int end, int @Nullable [] halves, int at, int sign, long @Nullable [] among) {
    int firstWord = first / Long.SIZE;
    int endWord = Math.min(Math.ceilDiv(end, Long.SIZE), counts.length / Long.SIZE);
    if (firstWord >= endWord) {
      return;
    }
    long[] bitmap = wide.room(firstWord, endWord);
    if (halves == null) {
      Arrays.fill(bitmap, firstWord, endWord, -1);
      bitmap[firstWord] &= -1L << first;
      bitmap[endWord - 1] &= end < endWord * Long.SIZE ? ~(-1L << end) : -1;
    } else {
      for (int word = firstWord, half = at; word < endWord; word++, half += 2) {
        bitmap[word] = (long) halves[half + 1] << Integer.SIZE | (halves[half] & 0xffff_ffffL);
      }
    }
    // To take a bitmap off is to add its complement, and to take all off.
    long inverse = sign >> 1;
    for (int word = firstWord; word < endWord; word++) {
      bitmap[word] = (among == null ? bitmap[word] : bitmap[word] & among[word]) ^ inverse;
    }
    addRange(firstWord * Long.SIZE, endWord * Long.SIZE, (int) inverse);
    wide.add(bitmap);
  }

  /** Brings the counts up to date. Nothing may be added afterwards. */
  void finish() {
    long level = 0;
    for (int sample = 0; sample < counts.length; sample++) {
      level += rises[sample];
      counts[sample] += level;
    }
  }
}
