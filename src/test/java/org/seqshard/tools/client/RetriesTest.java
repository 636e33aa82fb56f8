package org.seqshard.tools.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

class RetriesTest {
  private long nanos;

  @ParameterizedTest
  @CsvSource({"10, false, 6", "40, false, 4", "65, false, 14", "65, true, 4"})
  void timeThatATrySpentAtWorkDoesNotUseUpThePatience(
      int secondsATry, boolean refused, int furtherTries) {
    var clock =
        new Ticker() {
          @Override
          public long read() {
            return nanos;
          }
        };
    var retries = new Retries(Duration.ofMinutes(1), clock);

    SeqshardException failure =
        refused
            ? new Transport.Refusal(ErrorCode.UNAVAILABLE, "No room.", Map.of())
            : new SeqshardException(ErrorCode.UNAVAILABLE, "Lost.");

    int granted = 0;
    try {
      for (; ; granted++) {
        nanos += Duration.ofSeconds(secondsATry).toNanos();
        var _ = retries.pauseAfter(failure);
      }
    } catch (SeqshardException _) {
      assertEquals(furtherTries, granted);
    }
  }
}
