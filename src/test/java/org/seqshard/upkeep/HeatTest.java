package org.seqshard.upkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.seqshard.wire.Range;

class HeatTest {
  private static final int RANGES = 12;

  private final Map<Integer, Long> busyNanos = new HashMap<>();
  private Instant now = Instant.EPOCH;
  private final Heat heat = new Heat(() -> Map.copyOf(busyNanos), () -> now);

  private List<Integer> hotAfterAWindow() {
    now = now.plus(Heat.WINDOW);
    return IntStream.range(0, RANGES)
        .filter(id -> heat.takeIfHot(Range.newBuilder().setId(id).build()))
        .boxed()
        .toList();
  }

  @Test
  void onlyARangeThatStandsOutIsHotOnANodeThatIsSlowAtAll() {
    long allCores = Heat.WINDOW.toNanos() * Runtime.getRuntime().availableProcessors();
    IntStream.range(0, RANGES).forEach(id -> busyNanos.put(id, allCores));
    assertEquals(List.of(), hotAfterAWindow());

    busyNanos.merge(7, allCores, Long::sum);
    assertEquals(List.of(7), hotAfterAWindow());
  }
}
