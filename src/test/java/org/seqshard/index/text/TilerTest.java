package org.seqshard.index.text;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;

class TilerTest {
  private static final int WORDS = 100;
  private static final int LENGTH = WORDS * Bases.WINDOW;

  @Test
  void variantThatMakesARepeatLikeItsOtherCopyStaysOffThatCopy() {
    long[] first =
        Arrays.copyOf(new SplittableRandom(1).longs(WORDS).toArray(), Bases.words(LENGTH));
    System.arraycopy(first, 70, first, 20, 3);
    long[] second = first.clone();
    first[21] ^= 1L << 30;
    var tiler =
        new Tiler(0, new GrowingDictionary(0, new Dictionary(List.of())), (_, _, _, _) -> {});
    var bin = new Bin(0, 0, "chr1", LENGTH, 0, LENGTH, false);
    var _ = tiler.tile(0, new BinText(bin, first, new int[0]));

    TiledBin tiled = tiler.tile(1, new BinText(bin, second, new int[0]));

    assertEquals(
        List.of(0, 0),
        Arrays.stream(tiled.spans)
            .filter(span -> Span.offset(span) < LENGTH)
            .mapToObj(span -> Span.offset(span) - Span.position(span))
            .toList());
  }
}
