package org.seqshard.tools.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TimeLeftTest {
  @Test
  void followsTheLatestPaceEvenAtSeveralBytesANanosecond() {
    var timeLeft = new TimeLeft();
    long second = Duration.ofSeconds(1).toNanos();

    assertEquals(Optional.empty(), timeLeft.estimate(0, 0, 600 * second));
    assertEquals(Optional.empty(), timeLeft.estimate(100 * second, 0, 600 * second));
    assertEquals(
        Optional.of(Duration.ofSeconds(250)),
        timeLeft.estimate(150 * second, 100 * second, 600 * second));
  }
}
