package org.seqshard.ingest.transfer;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import org.seqshard.cluster.net.RpcErrors;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Foreground;
import org.seqshard.common.SeqshardException;

/**
 * Threads for long computations. They have a low priority, so that queries win most of a core, and
 * are platform threads, since a busy virtual thread would hold up every request on its carrier.
 */
public final class Workers implements AutoCloseable {
  private static final Duration STOPS_WITHIN = Duration.ofSeconds(1);

  private final ExecutorService threads;

  public Workers(String name, int count) {
    this(name, count, Thread.MIN_PRIORITY);
  }

  /** For what a build waits on. Uploads and merges fill the time that it leaves. */
  public static Workers forBuilds(String name) {
    return new Workers(name, Foreground.BULK_THREADS, Thread.MIN_PRIORITY + 1);
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
  private Workers(String name, int count, int priority) {
    this.threads =
        Executors.newFixedThreadPool(
            count, Thread.ofPlatform().name(name + "-", 0).priority(priority).daemon().factory());
  }

  /** Waits for the work, and throws its failure as a SeqshardException. */
  public <T> T run(Callable<T> work) {
    try {
      return await(threads.submit(work));
    } catch (RejectedExecutionException e) {
      throw stopping(e);
    }
  }

  private static <T> T await(Future<T> result) {
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw RpcErrors.fromStatus("this node", e);
    } catch (InterruptedException e) {
      result.cancel(true);
      Thread.currentThread().interrupt();
      throw stopping(e);
    }
  }

  public static SeqshardException stopping(Exception cause) {
    return new SeqshardException(ErrorCode.UNAVAILABLE, "The node stopped the work.", cause);
  }

  @Override
  public void close() {
    threads.shutdownNow().forEach(waiting -> ((Future<?>) waiting).cancel(false));
    // Whoever closes a node may delete its folder next.
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(threads, STOPS_WITHIN);
  }
}
