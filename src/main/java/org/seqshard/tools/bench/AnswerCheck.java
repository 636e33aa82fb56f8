package org.seqshard.tools.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.seqshard.tools.synth.Cohort;

/**
 * Checks the answers of a run. As each arrives, it must name only selected samples, each once. Its
 * {@link Counts} for some drawn samples are kept.
 */
final class AnswerCheck {
  private static final byte[] HEADER = "sample\thits\n".getBytes(US_ASCII);
  private static final int MOST_SAMPLES = 1 << 21;
  private static final int TAGS_KNOWN = 1 << 31;
  private static final int DRAWN = 1 << 30;

  private final Cohort cohort;
  private final int[] drawn;

  /** A bit for each tag. Threads that race to fill in a sample write the same. */
  private final int[] tagsBySample = new int[MOST_SAMPLES];

  /** For each drawn sample, the oldest version that is known to have it. */
  private final AtomicLongArray loadedBy;

  private final List<Kept> kept = new ArrayList<>();

  private record Kept(Census census, long version, int[] countsOfDrawn) {}

  /** A sample that is yet to be loaded is checked from the first version that names it. */
  AnswerCheck(Cohort cohort, List<Integer> loaded, List<Integer> coming) {
    this.cohort = cohort;
    drawn = Ints.concat(Ints.toArray(loaded), Ints.toArray(coming));
    loadedBy = new AtomicLongArray(drawn.length);
    for (int place = 0; place < drawn.length; place++) {
      tagsBySample[drawn[place]] = bits(cohort.tags(drawn[place])) | DRAWN;
      loadedBy.set(place, place < loaded.size() ? 0 : Long.MAX_VALUE);
    }
  }

  /** Returns the number of rows, or -1 if the answer cannot be right. Thread-safe. */
  int take(Census census, long version, byte[] tsv, boolean keep) {
    if (tsv.length < HEADER.length
        || !Arrays.equals(tsv, 0, HEADER.length, HEADER, 0, HEADER.length)
        || tsv[tsv.length - 1] != '\n') {
      return -1;
    }
    int tags = bits(census.tags());
    int[] counts = new int[drawn.length];
    var seen = new BitSet();
    for (int line = HEADER.length; line < tsv.length; ) {
      if (tsv[line] != 'S') {
        return -1;
      }
      long name = digits(tsv, line + 1);
      int tab = (int) (name >> Integer.SIZE);
      int sample = (int) name;
      if (tsv[tab] != '\t'
          || tab - line <= 5
          || sample >= MOST_SAMPLES
          || seen.get(sample)
          || !hasTags(sample, tags)) {
        return -1;
      }
      long count = digits(tsv, tab + 1);
      int end = (int) (count >> Integer.SIZE);
      if (tsv[end] != '\n' || (int) count == 0) {
        return -1;
      }
      seen.set(sample);
      if ((tagsBySample[sample] & DRAWN) != 0) {
        int place = Ints.indexOf(drawn, sample);
        counts[place] = (int) count;
        loadedBy.accumulateAndGet(place, version, Math::min);
      }
      line = end + 1;
    }
    if (keep) {
      synchronized (kept) {
        kept.add(new Kept(census, version, counts));
      }
    }
    return seen.cardinality();
  }

  /**
   * Reads up to nine digits. The high half of the result is where they end, and the low their
   * value.
   */
  private static long digits(byte[] text, int from) {
    int value = 0;
    int at = from;
    for (; at < from + 9 && text[at] >= '0' && text[at] <= '9'; at++) {
      value = 10 * value + text[at] - '0';
    }
    return (long) at << Integer.SIZE | value;
  }

  private static int bits(List<String> tags) {
    int bits = TAGS_KNOWN;
    for (int tag = 0; tag < Cohort.TAGS.size(); tag++) {
      bits |= tags.contains(Cohort.TAGS.get(tag).name()) ? 1 << tag : 0;
    }
    return bits;
  }

  private boolean hasTags(int sample, int tags) {
    if (tagsBySample[sample] == 0) {
      tagsBySample[sample] = bits(cohort.tags(sample));
    }
    return (tagsBySample[sample] & tags) == tags;
  }

  /** Those of the drawn samples in the kept answers that select them, once the run has ended. */
  Counts counts() {
    List<Counts.Count> counts = new ArrayList<>();
    for (Kept answer : kept) {
      Census census = answer.census;
      int tags = bits(census.tags());
      var question = new Question.Hits(census.track(), Census.MISMATCHES, List.of(census.motif()));
      for (int place = 0; place < drawn.length; place++) {
        if (hasTags(drawn[place], tags) && answer.version >= loadedBy.get(place)) {
          counts.add(new Counts.Count(drawn[place], question, answer.countsOfDrawn[place]));
        }
      }
    }
    return new Counts(counts);
  }
}
