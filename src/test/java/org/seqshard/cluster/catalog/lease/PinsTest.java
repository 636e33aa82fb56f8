package org.seqshard.cluster.catalog.lease;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.cluster.net.SteppedClock;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

class PinsTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  private long readings;
  private int asks;

  /** The clock moves a second in each wait, but for the first few, in which the node is deaf. */
  @ParameterizedTest
  @CsvSource({"0, 0, 5", "0, 8, 8", "0, 99, 13", "20, 0, 25"})
  void queryWaitsLongerWhileNewsIsOnItsWayOrCouldNotBeHeard(
      int deafWaits, int hopefulWaits, int waits) {
    var holds =
        new StateHolds(
            () -> asks++,
            () -> asks < hopefulWaits,
            new SteppedClock(() -> Math.max(0, readings++ - deafWaits) * SECOND));

    var error = assertThrows(SeqshardException.class, () -> holds.hold(0, 4 * SECOND));

    assertEquals(ErrorCode.NO_QUORUM, error.code());
    assertEquals(waits, asks);
  }
}
