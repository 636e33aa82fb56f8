package org.seqshard.index.suffix;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.Bound;
import org.seqshard.wire.FileKind;

class SuffixCutsTest {
  private static final int RANGES = 200;
  private static final int BASES = 16_000;

  @Test
  void samplesOfManyRunsCutMoreRangesThanOneRunHasSamples(@TempDir Path folder) {
    var store = FileStore.scratch(folder);
    var random = new SplittableRandom(1);
    List<StoredFile> runs = new ArrayList<>();
    for (int family = 0; family < 100; family++) {
      try (var sorter = new SuffixSorter(1, FileKind.STAGED_SUFFIXES, store, BASES)) {
        sorter.add(family, 0, random.longs(BASES / 32 + 1).toArray(), BASES);
        runs.add(store.open(sorter.finish().orElseThrow()));
      }
    }

    List<Bound> bounds = new ArrayList<>(List.of(SuffixCuts.START));
    bounds.addAll(
        SuffixCuts.cuts(
            runs.stream()
                .flatMap(run -> SuffixCuts.sampleForRanges(run, 1 << 30).stream())
                .toList(),
            RANGES));
    bounds.add(SuffixCuts.END);

    // The keys are random, so a range's width is its share.
    for (int i = 1; i < bounds.size(); i++) {
      long width = bounds.get(i).getKey() - bounds.get(i - 1).getKey();
      assertTrue(
          width < 2 * SuffixCuts.END.getKey() / RANGES,
          "range "
              + i
              + " is "
              + (double) width * RANGES / SuffixCuts.END.getKey()
              + " times the mean");
    }
  }
}
