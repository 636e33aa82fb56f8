package org.seqshard.common;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.common.ErrorCode.NO_QUORUM;
import static org.seqshard.common.ErrorCode.UNAVAILABLE;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class ChoresTest {
  private Instant now = Instant.EPOCH;

  @Test
  void choreOutlivesAnError() throws InterruptedException {
    var runs = new CountDownLatch(3);
    try (var chores = new Chores(Chores.STEADY_CLOCK)) {
      chores.repeat(
          "reading",
          Duration.ofMillis(1),
          () -> {
            runs.countDown();
            throw new InternalError("a fault in a mapped file");
          });

      assertTrue(runs.await(1, TimeUnit.MINUTES));
    }
  }

  @Test
  void waitForTheCatalogIsNotLoggedButAnotherLastingFailureIs() {
    Queue<SubstituteLoggingEvent> log = new ArrayDeque<>();
    try (var chores = new Chores(() -> now, new SubstituteLogger("chores", log, false))) {
      for (ErrorCode code : List.of(NO_QUORUM, NO_QUORUM, UNAVAILABLE, UNAVAILABLE)) {
        Supplier<Duration> failing =
            () -> {
              throw new SeqshardException(code, code.name());
            };
        chores.attempt("migrating", failing, Duration.ZERO);
        now = now.plus(Chores.LASTING);
      }
    }

    assertEquals(1, log.size());
    assertEquals(List.of("migrating", "UNAVAILABLE"), log.element().getArguments());
    assertNull(log.element().getThrowable());
  }

  @Test
  void failureIsAProblemOnlyWhileItLasts() {
    Supplier<Duration> failing =
        () -> {
          throw new SeqshardException(UNAVAILABLE, "No room.");
        };
    try (var chores = new Chores(() -> now)) {
      chores.attempt("migrating", failing, Duration.ZERO);
      assertEquals(List.of(), chores.problems());

      now = now.plus(Chores.LASTING);
      chores.attempt("migrating", failing, Duration.ZERO);
      assertEquals(List.of("keeps failing at migrating: No room."), chores.problems());

      chores.attempt("migrating", () -> Duration.ZERO, Duration.ZERO);
      assertEquals(List.of(), chores.problems());
    }
  }
}
