package org.seqshard.tools.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

class RetriesTest {
  private long nanos;

  @ParameterizedTest
  @CsvSource({"10, 6", "40, 4", "65, 14"})
  void timeThatATrySpentAtWorkDoesNotUseUpThePatience(int secondsATry, int furtherTries) {
    var clock =
        new Ticker() {
          @Override
          public long read() {
            return nanos;
          }
        };
    var retries = new Retries(Duration.ofMinutes(1), clock);

    int granted = 0;
    try {
      for (; ; granted++) {
        nanos += Duration.ofSeconds(secondsATry).toNanos();
        var _ = retries.pauseAfter(new SeqshardException(ErrorCode.UNAVAILABLE, "Lost."));
      }
    } catch (SeqshardException _) {
      assertEquals(furtherTries, granted);
    }
  }
}
