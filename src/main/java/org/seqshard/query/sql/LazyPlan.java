package org.seqshard.query.sql;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;

/**
 * The plan of one shape, made by the first query that needs it, outside the cache's locks. Other
 * queries wait, each until its own end at most. If the planner fails or is cancelled, one of them
 * takes over. Thread-safe.
 */
final class LazyPlan {
  private final AtomicReference<@Nullable CompletableFuture<?>> attempt = new AtomicReference<>();
  private volatile @Nullable Plan plan;

  /** The planner is given a checkpoint, which throws once its query is cancelled. */
  Plan get(Function<Runnable, Plan> planner, Cancellation cancellation) {
    Plan known = plan;
    while (known == null) {
      planOrWait(planner, cancellation);
      known = plan;
    }
    return known;
  }

  private void planOrWait(Function<Runnable, Plan> planner, Cancellation cancellation) {
    // A plain check can wait for a turn, and would hold up all who wait for the plan.
    Runnable checkpoint =
        () -> {
          if (cancellation.isCancelled()) {
            cancellation.check();
          }
        };
    checkpoint.run();
    var own = new CompletableFuture<@Nullable Void>();
    CompletableFuture<?> running = attempt.compareAndExchange(null, own);
    if (running != null) {
      cancellation.onCancel(() -> own.complete(null));
      CompletableFuture.anyOf(running, own).join();
      return;
    }
    try {
      if (plan == null) {
        Plan made = planner.apply(checkpoint);
        // Calcite catches some exceptions and goes on, so a plan is kept only if none was thrown.
        checkpoint.run();
        plan = made;
      }
    } finally {
      attempt.set(null);
      own.complete(null);
    }
  }
}
