package org.seqshard.common;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells running work that nobody waits for it any more. Thread-safe. */
public final class Cancellation {
  private static final int STRETCH_CHECKS = 1 << 14;

  private final CompletableFuture<SeqshardException> reason = new CompletableFuture<>();

  private @Nullable Runnable everyStretch;
  private int checks;

  /** Stops the work with this error. The first call wins. */
  public void cancel(ErrorCode code, String message) {
    reason.complete(new SeqshardException(code, message));
  }

  public boolean isCancelled() {
    return reason.isDone();
  }

  /** Throws the reason if the work was cancelled. Cheap enough for each family or batch. */
  public void check() {
    if (reason.isDone()) {
      throw reason.join();
    }
    if (everyStretch != null && ++checks % STRETCH_CHECKS == 0) {
      everyStretch.run();
    }
  }

  /**
   * Has work that one thread does run the action after each stretch of checks, which is about a
   * millisecond of a loop over rows. The action may block or throw.
   */
  public void afterEachStretch(Runnable action) {
    everyStretch = action;
  }

  /** Runs the action on cancellation, or now if that has happened. The action must not block. */
  public void onCancel(Runnable action) {
    var _ = reason.thenRun(action);
  }
}
