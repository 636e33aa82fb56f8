package org.seqshard.tools.bench;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.seqshard.tools.client.Credentials;

/**
 * What a generator's connections have learnt about the nodes. A health check tells a slow query
 * from a silent node, so that overload is not made worse by sending queries twice. Thread-safe.
 */
final class NodeHealth implements AutoCloseable {
  private final Set<URI> down = ConcurrentHashMap.newKeySet();
  private final Credentials credentials;
  private final Duration patience;

  /** Kept between checks, as a busy node should not also have to shake hands for each. */
  private final Map<URI, NodeConnection> idle = new ConcurrentHashMap<>();

  private final AsyncLoadingCache<URI, Boolean> checks;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  NodeHealth(Credentials credentials, Duration patience) {
    this.credentials = credentials;
    this.patience = patience;
    checks =
        Caffeine.newBuilder()
            .expireAfterWrite(patience.dividedBy(2))
            .executor(Thread::startVirtualThread)
            .buildAsync(this::check);
    var _ = timer.scheduleWithFixedDelay(this::recheck, 1, 1, TimeUnit.SECONDS);
  }

  private void recheck() {
    var _ = checks.getAll(down);
  }

  /** Connects ahead of the first check. */
  void watch(URI node) throws IOException {
    if (!idle.containsKey(node)) {
      keep(new NodeConnection(node, credentials, patience, NodeConnection.FIRST_CONTACT));
    }
  }

  private void keep(NodeConnection connection) {
    if (idle.putIfAbsent(connection.node(), connection) != null) {
      connection.close();
    }
  }

  private boolean check(URI node) {
    boolean alive = isAlive(node);
    var _ = alive ? down.remove(node) : down.add(node);
    return alive;
  }

  private boolean isAlive(URI node) {
    NodeConnection kept = idle.remove(node);
    try {
      return isAlive(kept == null ? new NodeConnection(node, credentials, patience) : kept);
    } catch (SocketTimeoutException _) {
      return false;
    } catch (IOException _) {
      // A node may have closed an idle connection in good health.
      return kept != null && isAlive(node);
    }
  }

  private boolean isAlive(NodeConnection connection) throws IOException {
    try {
      boolean alive = connection.isAlive();
      keep(connection);
      return alive;
    } catch (IOException failure) {
      connection.close();
      throw failure;
    }
  }

  /** Checks now, unless another connection just did. */
  boolean answers(URI node) {
    return !isDown(node) && checks.get(node).join();
  }

  boolean isDown(URI node) {
    return down.contains(node);
  }

  /** Until it passes a health check. */
  void markDown(URI node) {
    down.add(node);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    idle.values().forEach(NodeConnection::close);
  }
}
