package org.seqshard.cluster.net;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class RawTimeTest {
  private long raw;
  private long slew;
  private long asleep;
  private final RawTime time = new RawTime(this::read, true);

  private long read(int clock) {
    return switch (clock) {
      case RawTime.CLOCK_MONOTONIC -> raw + slew;
      case RawTime.CLOCK_BOOTTIME -> raw + slew + asleep;
      default -> raw;
    };
  }

  @Test
  void sleepCountsAndSlewingDoesNot() {
    long before = time.nanos();
    raw += 100;
    slew += 8;
    asleep += 5_000;
    assertEquals(5_100, time.nanos() - before);
  }
}
