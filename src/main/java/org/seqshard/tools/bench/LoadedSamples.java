package org.seqshard.tools.bench;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.synth.Cohort;

/** The numbers of a cluster's samples, in order, and draws among them. */
record LoadedSamples(List<Integer> numbers) {
  private static final int BATCH_SAMPLES = 200;

  /** Throws if the cluster holds another cohort. */
  static LoadedSamples of(Client client, Cohort cohort) {
    Map<Integer, String> bases = new TreeMap<>();
    client
        .query("SELECT sample, bases FROM samples")
        .text()
        .lines()
        .skip(1)
        .map(line -> line.split("\t", 2))
        .forEach(row -> bases.put(Cohort.number(row[0]), row[1]));
    List<Integer> loaded = List.copyOf(bases.keySet());
    if (loaded.isEmpty() || loaded.getFirst() != 0) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "The cluster must hold only synthetic samples, from the first on. See \"synth --load\".");
    }
    if (!Long.toString(cohort.bases(0)).equals(bases.get(0))) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "The cluster holds another cohort. Give the --seed, --size and other options of synth.");
    }
    return new LoadedSamples(loaded);
  }

  /** One from the last batch, one from the first, and then from all. */
  List<Integer> draw(int count, long seed, Predicate<Integer> fits) {
    List<Integer> all = shuffled(numbers, seed, fits);
    return Streams.concat(
            all.stream().filter(sample -> sample > numbers.getLast() - BATCH_SAMPLES).limit(1),
            all.stream().filter(sample -> sample < BATCH_SAMPLES).limit(1),
            all.stream())
        .distinct()
        .limit(count)
        .toList();
  }

  /** Up to so many of the batch that would be loaded next. */
  List<Integer> drawComing(int count, long seed, Predicate<Integer> fits) {
    int first = numbers.getLast() + 1;
    List<Integer> batch = IntStream.range(first, first + BATCH_SAMPLES).boxed().toList();
    return shuffled(batch, seed, fits).stream().limit(count).toList();
  }

  private static List<Integer> shuffled(List<Integer> samples, long seed, Predicate<Integer> fits) {
    List<Integer> shuffled = new ArrayList<>(samples);
    Collections.shuffle(shuffled, new SplittableRandom(seed));
    shuffled.removeIf(fits.negate());
    return shuffled;
  }
}
