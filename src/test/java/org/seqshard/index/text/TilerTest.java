package org.seqshard.index.text;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;

class TilerTest {
  private final String plain = letters(3200);
  private final GrowingDictionary dictionary = new GrowingDictionary(0, new Dictionary(List.of()));
  private final Tiler tiler = new Tiler(0, dictionary, (_, _, _, _) -> {});

  private static String letters(int count) {
    return new Random(1)
        .ints(count, 0, 4)
        .mapToObj(base -> String.valueOf(Bases.letter(base)))
        .collect(Collectors.joining());
  }

  private static BinText bin(String letters) {
    long[] bases = new long[Bases.words(letters.length())];
    for (int i = 0; i < letters.length(); i++) {
      Packing.put(bases, i, (long) "ACGT".indexOf(letters.charAt(i)) << 62);
    }
    var bin = new Bin(0, 0, "chr1", letters.length(), 0, letters.length(), false);
    return new BinText(bin, bases, new int[0]);
  }

  private static String substituted(String letters, int... places) {
    var changed = new StringBuilder(letters);
    IntStream.of(places)
        .forEach(at -> changed.setCharAt(at, letters.charAt(at) == 'A' ? 'C' : 'A'));
    return changed.toString();
  }

  private static List<String> shapes(TiledBin bin) {
    return Arrays.stream(bin.edits).map(edit -> edit.removed() + ">" + edit.added()).toList();
  }

  @Test
  void substitutionsIndelsAndClosePairsAddNoText() {
    var _ = tiler.tile(0, bin(plain));
    int length = dictionary.length();
    String varied = substituted(plain, 100, 500, 520);
    varied =
        varied.substring(0, 1000)
            + "GATTACA"
            + varied.substring(1000, 2000)
            + varied.substring(2009);

    TiledBin tiled = tiler.tile(1, bin(varied));

    assertEquals(List.of("1>1", "21>21", "0>7", "9>0"), shapes(tiled));
    assertEquals(3, tiled.spans.length);
    assertEquals(length, dictionary.length());
  }

  @Test
  void variantThatMakesARepeatLikeItsOtherCopyStaysOffThatCopy() {
    String twice = plain.substring(0, 640) + plain.substring(2240, 2336) + plain.substring(736);
    var _ = tiler.tile(0, bin(substituted(twice, 690)));

    TiledBin tiled = tiler.tile(1, bin(twice));

    assertEquals(List.of("1>1"), shapes(tiled));
    assertEquals(1, tiled.spans.length);
  }

  @Test
  void eachPartOfASatelliteIsStoredOnceAndFoundAgain() {
    var random = new Random(2);
    String array =
        substituted(plain.substring(0, 171).repeat(600), random.ints(1000, 0, 171 * 600).toArray());
    var _ = tiler.tile(0, bin(array.substring(0, 50_000)));
    var _ = tiler.tile(0, bin(array.substring(48_000)));
    int length = dictionary.length();

    TiledBin tiled = tiler.tile(1, bin(substituted(array, 70_500).substring(70_003, 80_000)));

    assertEquals(List.of("1>1"), shapes(tiled));
    assertEquals(1, tiled.spans.length);
    assertEquals(length, dictionary.length());
  }

  @Test
  void foundersOwnVariantsAreTheirOwnEdits() {
    List<BinText> founders =
        IntStream.range(1, 6).mapToObj(n -> bin(substituted(plain, 300 * n))).toList();

    Consensus.found(founders, tiler);

    assertEquals(List.of(), shapes(tiler.tile(0, bin(plain))));
    founders.forEach(bin -> assertEquals(List.of("1>1"), shapes(tiler.tile(1, bin))));
  }
}
