package org.seqshard.query.sql;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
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
  /** An analyst's query takes up to some 2,500, and one that plans for a second about this many. */
  private static final int LIGHT_CHECKS = 1 << 14;

  /** Virtual threads are not preempted, so a planner must give way to other queries. */
  private static final int CHECKS_A_TURN = 1 << 7;

  private final AtomicReference<@Nullable CompletableFuture<?>> attempt = new AtomicReference<>();
  private volatile @Nullable Plan plan;
  private volatile boolean provedHeavy;

  /**
   * The planner is given a checkpoint, which throws once its query is cancelled. Planning that
   * proves heavy is given up and begun again, so that no query waits for a turn while others wait
   * for its plan.
   *
   * @param becomeHeavy waits for the query's turn among the heavy ones
   */
  Plan get(Function<Runnable, Plan> planner, Cancellation cancellation, Runnable becomeHeavy) {
    Plan known = plan;
    while (known == null) {
      boolean heavy = provedHeavy;
      if (heavy) {
        becomeHeavy.run();
      }
      planOrWait(planner, cancellation, heavy);
      known = plan;
    }
    return known;
  }

  private void planOrWait(
      Function<Runnable, Plan> planner, Cancellation cancellation, boolean heavy) {
    stopIfCancelled(cancellation);
    var own = new CompletableFuture<@Nullable Void>();
    CompletableFuture<?> running = attempt.compareAndExchange(null, own);
    if (running != null) {
      cancellation.onCancel(() -> own.complete(null));
      CompletableFuture.anyOf(running, own).join();
      return;
    }
    try {
      if (plan == null) {
        Runnable checkpoint = checkpoint(cancellation, heavy);
        Plan made = planner.apply(checkpoint);
        // Calcite catches some exceptions and goes on, so a plan is kept only if none was thrown.
        checkpoint.run();
        plan = made;
      }
    } catch (RuntimeException e) {
      // Calcite may have hidden the checkpoint's exception in one of its own.
      stopIfCancelled(cancellation);
      if (heavy || !provedHeavy) {
        throw e;
      }
    } finally {
      attempt.set(null);
      own.complete(null);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private Runnable checkpoint(Cancellation cancellation, boolean heavy) {
    var checks = new AtomicLong();
    return () -> {
      stopIfCancelled(cancellation);
      if (checks.incrementAndGet() > LIGHT_CHECKS && !heavy) {
        provedHeavy = true;
        throw new IllegalStateException("Planning has proved heavy.");
      }
      if (checks.get() % CHECKS_A_TURN == 0) {
        Thread.yield();
      }
    };
  }

  /** A plain check can wait for a turn, and would hold up all who wait for the plan. */
  private static void stopIfCancelled(Cancellation cancellation) {
    if (cancellation.isCancelled()) {
      cancellation.check();
    }
  }
}
