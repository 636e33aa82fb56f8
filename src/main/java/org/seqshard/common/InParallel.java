package org.seqshard.common;

import com.google.common.base.Throwables;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Applies a blocking function to many items at once. */
public final class InParallel {
  private InParallel() {}

  /** Like {@link #map}, on a virtual thread for each item, for work that mostly waits. */
  public static <T, R> List<R> sideBySide(List<T> items, Function<T, R> work) {
    return map(items, Executors.newVirtualThreadPerTaskExecutor(), work);
  }

  /** The results in the items' order. The first failure interrupts the rest and is thrown. */
  public static <T, R> List<R> map(List<T> items, int threads, Function<T, R> function) {
    return map(items, Executors.newFixedThreadPool(Math.max(1, threads)), function);
  }

  private static <T, R> List<R> map(List<T> items, ExecutorService pool, Function<T, R> function) {
    try (pool) {
      try {
        var finished = new ExecutorCompletionService<R>(pool);
        List<Future<R>> results = new ArrayList<>();
        items.forEach(item -> results.add(finished.submit(() -> function.apply(item))));
        for (int i = 0; i < items.size(); i++) {
          finished.take().get();
        }
        return results.stream().map(Future::resultNow).toList();
      } catch (ExecutionException e) {
        if (e.getCause() != null) {
          Throwables.throwIfUnchecked(e.getCause());
        }
        throw new IllegalStateException(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new SeqshardException(ErrorCode.CANCELLED, "The work was interrupted.", e);
      } finally {
        pool.shutdownNow();
      }
    }
  }
}
