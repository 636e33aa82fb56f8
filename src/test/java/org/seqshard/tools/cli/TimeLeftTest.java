package org.seqshard.tools.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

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

  @Test
  void burstsAndFilesThatAreReadAgainMoveItLittle() {
    var timeLeft = new TimeLeft();
    for (long at = 0; at < 900; at += 10) {
      // A byte a second on average, in bursts 50 s apart, with a setback in each lull.
      long done = at / 50 * 50 - (at % 50 == 30 ? 10 : 0);
      Optional<Duration> left = timeLeft.estimate(Duration.ofSeconds(at).toNanos(), done, 1000);
      if (at >= 400) {
        long off = Math.abs(1000 - at - left.orElseThrow().toSeconds());
        assertTrue(off < (1000 - at) / 3 + 50, "off by " + off);
      }
    }
  }
}
