package org.seqshard.tools.bench;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.seqshard.common.InParallel;
import org.seqshard.tools.synth.Cohort;

/**
 * Checks the answers of a run. As each arrives, it must name only selected samples, each once.
 * After the run, its counts for some drawn samples must equal those found in their text.
 */
final class AnswerCheck {
  private static final String HEADER = "sample\thits\n";
  private static final int MOST_SAMPLES = 1 << 21;
  private static final int TAGS_KNOWN = 1 << 31;

  private final Cohort cohort;
  private final int[] drawn;

  /** A bit for each tag. Threads that race to fill in a sample write the same. */
  private final int[] tagsBySample = new int[MOST_SAMPLES];

  private final List<Kept> kept = new ArrayList<>();

  private record Kept(Census census, int[] countsOfDrawn) {}

  /** The drawn samples must have been loaded before the run. */
  AnswerCheck(Cohort cohort, List<Integer> drawn) {
    this.cohort = cohort;
    this.drawn = Ints.toArray(drawn);
  }

  /** Returns the number of rows, or -1 if the answer cannot be right. Thread-safe. */
  int take(Census census, String tsv, boolean keep) {
    if (!tsv.startsWith(HEADER) || !tsv.endsWith("\n")) {
      return -1;
    }
    int tags = bits(census.tags());
    int[] counts = new int[drawn.length];
    var seen = new BitSet();
    for (int line = HEADER.length(); line < tsv.length(); ) {
      int end = tsv.indexOf('\n', line);
      int tab = tsv.indexOf('\t', line, end);
      int sample = tab - line > 5 && tsv.charAt(line) == 'S' ? digits(tsv, line + 1, tab) : -1;
      if (sample < 0 || sample >= MOST_SAMPLES || seen.get(sample) || !hasTags(sample, tags)) {
        return -1;
      }
      int hits = digits(tsv, tab + 1, end);
      if (hits <= 0) {
        return -1;
      }
      seen.set(sample);
      int place = Ints.indexOf(drawn, sample);
      if (place >= 0) {
        counts[place] = hits;
      }
      line = end + 1;
    }
    if (keep) {
      synchronized (kept) {
        kept.add(new Kept(census, counts));
      }
    }
    return seen.cardinality();
  }

  /** The number that the text has there, or -1. */
  private static int digits(String text, int from, int to) {
    try {
      return Integer.parseInt(text, from, to, 10);
    } catch (NumberFormatException _) {
      return -1;
    }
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

  /** Called once the run has ended. */
  Verdict compare() {
    List<Verdict> parts =
        InParallel.map(
            IntStream.range(0, drawn.length).boxed().toList(),
            Runtime.getRuntime().availableProcessors(),
            this::compare);
    return new Verdict(
        kept.size(),
        parts.stream().mapToLong(Verdict::counts).sum(),
        parts.stream().mapToLong(Verdict::nonZero).sum(),
        parts.stream().flatMap(part -> part.wrong().stream()).toList());
  }

  private Verdict compare(int place) {
    int sample = drawn[place];
    List<Kept> selecting =
        kept.stream().filter(answer -> hasTags(sample, bits(answer.census.tags()))).toList();
    List<String> wrong = new ArrayList<>();
    for (String track : List.of(Cohort.PROMOTER, Cohort.GENE)) {
      List<Kept> answers = selecting.stream().filter(a -> a.census.track().equals(track)).toList();
      int[] right = count(sample, track, answers.stream().map(a -> a.census.motif()).toList());
      for (int i = 0; i < right.length; i++) {
        Kept answer = answers.get(i);
        if (answer.countsOfDrawn[place] != right[i]) {
          wrong.add(
              "%s has %d hits, not %d, for %s"
                  .formatted(
                      Cohort.name(sample),
                      right[i],
                      answer.countsOfDrawn[place],
                      answer.census.sql()));
        }
      }
    }
    long nonZero = selecting.stream().filter(answer -> answer.countsOfDrawn[place] > 0).count();
    return new Verdict(selecting.size(), selecting.size(), nonZero, wrong);
  }

  private int[] count(int sample, String track, List<String> motifs) {
    try {
      return CensusCounter.count(cohort.sample(sample), track, motifs);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
