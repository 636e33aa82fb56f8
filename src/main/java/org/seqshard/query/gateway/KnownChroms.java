package org.seqshard.query.gateway;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.seqshard.common.engine.Dataset;
import org.seqshard.wire.LocateWork;

/**
 * For chroms that queries have named, a sample that has each. A sample id always stands for the
 * same text, so that settles it for every version that shows the sample. Thread-safe.
 */
final class KnownChroms {
  private static final int MAX_CHARS = 1 << 20;
  private static final int ENTRY_CHARS = 64;

  /** Each round of look-ups asks this many times more samples; the first asks one. */
  private static final int GROWTH = 16;

  /** Samples mostly share their names, and comparing one with a million takes a second. */
  private static final int SAMPLES_FOR_SUGGESTION = 16;

  private final Cache<String, Integer> holders =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CHARS)
          .<String, Integer>weigher((chrom, _) -> ENTRY_CHARS + chrom.length())
          .executor(Runnable::run)
          .build();

  void require(List<String> chroms, BitSet likely, Dataset dataset, Directories directories) {
    BitSet others = dataset.allIds();
    List<String> missing = new ArrayList<>();
    for (String chrom : chroms) {
      Integer holder = holders.getIfPresent(chrom);
      if (holder == null || !others.get(holder)) {
        missing.add(chrom);
      }
    }
    if (missing.isEmpty()) {
      return;
    }
    others.andNot(likely);
    List<Integer> samples = IntStream.concat(likely.stream(), others.stream()).boxed().toList();
    for (int from = 0, to = 1; from < samples.size(); from = to, to *= GROWTH) {
      List<Integer> round = samples.subList(from, Math.min(to, samples.size()));
      var found = directories.chroms(LocateWork.Report.CHROMS, missing, round);
      holders.putAll(found);
      missing.removeIf(found::containsKey);
      if (missing.isEmpty()) {
        return;
      }
    }
    List<Integer> few = samples.subList(0, Math.min(SAMPLES_FOR_SUGGESTION, samples.size()));
    var nearest = directories.chroms(LocateWork.Report.NEAREST_CHROM, missing.subList(0, 1), few);
    throw dataset.unknown("chrom", missing.getFirst(), nearest.keySet());
  }
}
