package org.seqshard.query.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.seqshard.index.dna.Candidate;

class CandidateCodecTest {
  @Test
  void candidatesOfEverySizeArriveAsTheyWereSent() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 2000; round++) {
      int keys = 1 << random.nextInt(Candidate.KEY_BITS + 1);
      int offsets = 1 << random.nextInt(Candidate.OFFSET_BITS + 1);
      int patterns = 1 << random.nextInt(Candidate.PATTERN_BITS + 1);
      long[] sent =
          LongStream.generate(
                  () ->
                      Candidate.of(
                          random.nextInt(keys), random.nextInt(offsets), random.nextInt(patterns)))
              .limit(random.nextInt(50))
              .sorted()
              .toArray();
      int from = random.nextInt(sent.length + 1);
      var received = new LongArrayList();

      CandidateCodec.unpack(CandidateCodec.pack(sent, from, sent.length), received);

      assertArrayEquals(Arrays.copyOfRange(sent, from, sent.length), received.toArray());
    }
  }
}
