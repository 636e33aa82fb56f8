package org.seqshard.tools.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.seqshard.tools.bench.Schedule.Share;
import org.seqshard.tools.bench.Schedule.Slot;

class ScheduleTest {
  @Test
  void eachRateHasItsWarmUpAndThenItsMeasuredTime() {
    Duration second = Duration.ofSeconds(1);
    var schedule = new Schedule(List.of(1, 2), second, second, 1, second, 0, 0, Share.ALL);

    assertEquals(
        List.of(
            new Slot(1, 0, false),
            new Slot(1, 1_000_000_000L, true),
            new Slot(2, 2_000_000_000L, false),
            new Slot(2, 2_500_000_000L, false),
            new Slot(2, 3_000_000_000L, true),
            new Slot(2, 3_500_000_000L, true)),
        LongStream.range(0, schedule.requests()).mapToObj(schedule::slot).toList());
  }

  @Test
  void generatorsTogetherSendEachCensusOnce() {
    List<Long> numbers =
        IntStream.range(0, 3)
            .mapToObj(index -> new Share(index, 3, Optional.empty()))
            .flatMap(share -> LongStream.range(0, 4).mapToObj(share::number))
            .sorted()
            .toList();

    assertEquals(LongStream.range(0, 12).boxed().toList(), numbers);
  }
}
