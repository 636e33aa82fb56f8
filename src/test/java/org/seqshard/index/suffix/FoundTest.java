package org.seqshard.index.suffix;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1023, 1024, 20_000})
  void candidatesComeAscendingAndOnce(int count) {
    var random = new Random(count);
    for (long bits : new long[] {0, 0x7001, 0x7FF8_0003_FFFF_8001L, Long.MAX_VALUE}) {
      long[] candidates = random.longs(count).map(value -> value & bits).toArray();
      var found = new Found(count);
      LongStream.of(candidates).forEach(found);

      assertArrayEquals(LongStream.of(candidates).sorted().distinct().toArray(), found.distinct());
    }
  }

  @Test
  void candidatePastTheLimitEndsTheSeek() {
    var found = new Found(1);
    found.accept(7);

    assertThrows(Found.Overflow.class, () -> found.accept(8));
  }
}
