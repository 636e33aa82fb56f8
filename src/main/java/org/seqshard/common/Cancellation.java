package org.seqshard.common;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells running work that nobody waits for it any more. Thread-safe. */
public final class Cancellation {
  private final CompletableFuture<SeqshardException> reason = new CompletableFuture<>();

  private @Nullable Runnable everyStretch;
  private int stretchChecks = 1;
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
    if (everyStretch != null && !reason.isDone() && ++checks >= stretchChecks) {
      checks = 0;
      everyStretch.run();
    }
    if (reason.isDone()) {
      throw reason.join();
    }
  }

  /** Has the work run the action after about so many checks. The action may block or throw. */
  public void afterEachStretch(int checks, Runnable action) {
    stretchChecks = checks;
    everyStretch = action;
  }

  /** Runs the action on cancellation, or now if that has happened. The action must not block. */
  public void onCancel(Runnable action) {
    var _ = reason.thenRun(action);
  }
}
