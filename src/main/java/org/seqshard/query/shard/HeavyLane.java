package org.seqshard.query.shard;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Runs long work on one thread a core, a range at a time. A request goes to the back of the queue
 * after each range, so requests take turns, and light work meets at most one of them on a core.
 */
final class HeavyLane implements AutoCloseable {
  private final int cores = Runtime.getRuntime().availableProcessors();
  private final ExecutorService threads =
      Executors.newFixedThreadPool(cores, Thread.ofPlatform().daemon().name("heavy-", 0).factory());

  /** Returns once the work is done for every target, or throws its first failure. */
  void runEach(List<Target> targets, Consumer<Target> work) {
    Queue<Target> left = new ConcurrentLinkedQueue<>(targets);
    var chains = new CompletableFuture<?>[Math.min(cores, targets.size())];
    for (int i = 0; i < chains.length; i++) {
      chains[i] = chain(left, work);
    }
    try {
      CompletableFuture.allOf(chains).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private CompletableFuture<Void> chain(Queue<Target> left, Consumer<Target> work) {
    Target next = left.poll();
    return next == null
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.runAsync(() -> work.accept(next), threads)
            .thenCompose(_ -> chain(left, work));
  }

  /** Queued work still runs, and ends at once because its calls were cancelled. */
  @Override
  public void close() {
    threads.shutdown();
  }
}
