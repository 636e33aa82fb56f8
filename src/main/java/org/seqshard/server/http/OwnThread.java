package org.seqshard.server.http;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.helidon.common.concurrency.limits.Limit;
import io.helidon.common.task.InterruptableTask;
import io.helidon.webserver.spi.ServerConnection;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;

/**
 * Moves a connection from Helidon's virtual thread to one of the system's, if one is spare. A
 * virtual thread is woken by way of a poller and a carrier, and tells a timer's thread of each
 * wait.
 */
record OwnThread(ClientConnection client, ServerConnection http, Semaphore spareThreads)
    implements ServerConnection, InterruptableTask<Void> {
  @Override
  public void handle(Limit limit) throws InterruptedException {
    if (!spareThreads.tryAcquire()) {
      serve(limit);
      return;
    }
    try {
      serveOnOwnThread(limit);
    } finally {
      spareThreads.release();
    }
  }

  private void serve(Limit limit) throws InterruptedException {
    client.bindToThisThread();
    http.handle(limit);
  }

  private void serveOnOwnThread(Limit limit) throws InterruptedException {
    var requests =
        new FutureTask<>(
            () -> {
              serve(limit);
              return this;
            });
    Thread thread = Thread.ofPlatform().name("http").daemon().start(requests);
    try {
      var _ = requests.get();
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Throwables.throwIfInstanceOf(cause, InterruptedException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(cause);
    } catch (InterruptedException stopping) {
      thread.interrupt();
      Uninterruptibles.joinUninterruptibly(thread);
      throw stopping;
    }
  }

  /** True between requests, so that a node that stops need not wait for idle clients. */
  @Override
  public boolean canInterrupt() {
    return http instanceof InterruptableTask<?> task && task.canInterrupt();
  }

  @Override
  public Duration idleTime() {
    return http.idleTime();
  }

  @Override
  public void close(boolean interrupt) {
    http.close(interrupt);
  }
}
