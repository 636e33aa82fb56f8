package org.seqshard.ingest.build;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.FullDisk;
import org.seqshard.common.SeqshardException;

class TriesTest {
  private final List<Duration> pauses = new ArrayList<>();

  private String buildUnlessFullFor(Duration full) {
    if (pauses.stream().reduce(Duration.ZERO, Duration::plus).compareTo(full) < 0) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE, "java.io.IOException: No space left on device");
    }
    return "built";
  }

  @Test
  void changeThatNeverFitsIsRefusedAfterFourTriesAtAllLevelsTogether() {
    var refusal =
        assertThrows(
            SeqshardException.class,
            () ->
                Tries.run(
                    () -> Tries.run(() -> buildUnlessFullFor(Duration.ofDays(1)), pauses::add),
                    pauses::add));

    assertTrue(FullDisk.isRefusal(refusal));
    assertTrue(refusal.getMessage().contains("No space left on device"), refusal.getMessage());
    assertEquals(3, pauses.size());
  }

  @Test
  void changeWaitsForTheRoomThatCleanUpFrees() {
    assertEquals("built", Tries.run(() -> buildUnlessFullFor(Duration.ofSeconds(45)), pauses::add));
  }
}
