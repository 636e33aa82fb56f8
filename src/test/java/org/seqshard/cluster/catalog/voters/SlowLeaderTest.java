package org.seqshard.cluster.catalog.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.cluster.catalog.raft.Seat;
import org.seqshard.cluster.net.Timing;

class SlowLeaderTest {
  /** Each takes so many milliseconds for an entry, and there is always another to write. */
  @ParameterizedTest
  @CsvSource({
    "6000, 10, 20, b",
    "900, 20, 10, c",
    "20, 10, 10,",
    "6000, 6000, 6000,",
    "6000, 10, 6000,",
    "10, 6000, 10,"
  })
  void leaderGivesWayOnlyIfTheOthersWouldDoBetterWithoutIt(
      long own, long b, long c, String wanted) {
    var leader = new SlowLeader();
    Optional<String> successor =
        LongStream.range(0, 300)
            .map(look -> look * 200)
            .mapToObj(
                now ->
                    leader.successor(
                        new Seat.Synced(now / own, Map.of("b", now / b, "c", now / c)),
                        now * Timing.MILLI))
            .flatMap(Optional::stream)
            .findFirst();
    assertEquals(Optional.ofNullable(wanted), successor);
  }
}
