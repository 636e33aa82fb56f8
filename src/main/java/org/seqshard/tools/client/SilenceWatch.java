package org.seqshard.tools.client;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Gives up on calls to a node that has been paused or cut off. A commit or a query may rightly take
 * minutes, so no time limit on the call itself could tell; a node that fails its health check can.
 */
final class SilenceWatch implements AutoCloseable {
  /** The silence to bear where another node can simply be asked. */
  static final Duration SHORT = Duration.ofSeconds(2);

  /** The silence to bear where giving up loses work. */
  static final Duration LONG = Duration.ofSeconds(10);

  /** The silence to bear where giving up fails the command. */
  static final Duration LONGEST = Duration.ofSeconds(30);

  private static final Duration TICK = Duration.ofMillis(500);

  private static final long TICKS_A_QUESTION = LONG.dividedBy(TICK);

  /** One may come while the request, or the reply, is on its way. */
  private static final int DENIALS_TO_GIVE_UP = 2;

  /** What is known of a call that has been quiet. */
  enum Sign {
    ALIVE,
    GONE,
    NONE
  }

  private final HttpClient http;
  private final Set<Wait> waits = ConcurrentHashMap.newKeySet();
  private final Set<Limit> limits = ConcurrentHashMap.newKeySet();
  private final Map<URI, Stopwatch> sinceHeard = new ConcurrentHashMap<>();
  private final Set<URI> beingChecked = ConcurrentHashMap.newKeySet();
  private final Set<URI> beingKnockedAt = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  /** Silence is counted in ticks, so that a stall of this process is not held against a node. */
  private record Wait(
      URI node, AtomicLong silentTicks, Duration silence, boolean writes, Runnable giveUp) {}

  private final class Limit {
    private final AtomicLong ticks = new AtomicLong();
    private final Duration most;
    private final Supplier<Sign> question;
    private final Runnable giveUp;
    private volatile boolean asking;
    private int denials;

    Limit(Duration most, Supplier<Sign> question, Runnable giveUp) {
      this.most = most;
      this.question = question;
      this.giveUp = giveUp;
    }

    void tick() {
      long passed = ticks.getAndIncrement();
      if (passed > most.dividedBy(TICK)) {
        giveUp.run();
      } else if (passed > 0 && passed % TICKS_A_QUESTION == 0 && !asking) {
        asking = true;
        Thread.startVirtualThread(this::ask);
      }
    }

    private void ask() {
      try {
        Sign sign = question.get();
        if (sign == Sign.ALIVE) {
          ticks.set(0);
          denials = 0;
        } else if (sign == Sign.GONE && ++denials >= DENIALS_TO_GIVE_UP && limits.contains(this)) {
          giveUp.run();
        }
      } finally {
        asking = false;
      }
    }
  }

  SilenceWatch(HttpClient http) {
    this.http = http;
    var _ =
        timer.scheduleWithFixedDelay(
            this::checkSlowNodes, TICK.toMillis(), TICK.toMillis(), TimeUnit.MILLISECONDS);
  }

  /**
   * Watches the node until the action returned is run. A call that writes ends if the node's disk
   * stalls.
   */
  Runnable watch(URI node, Duration silence, boolean writes, Runnable giveUp) {
    var wait = new Wait(node, new AtomicLong(), silence, writes, giveUp);
    waits.add(wait);
    return () -> waits.remove(wait);
  }

  /**
   * A firewall may drop one connection and let the health checks through. So the question is asked
   * now and then, and the time starts again at each sign of life.
   */
  Runnable limit(Duration most, Supplier<Sign> question, Runnable giveUp) {
    var limit = new Limit(most, question, giveUp);
    limits.add(limit);
    return () -> limits.remove(limit);
  }

  /** The node has replied to some call. */
  void heard(URI node) {
    sinceHeard.put(node, Stopwatch.createStarted());
  }

  boolean wasHeardWithin(URI node, Duration time) {
    Stopwatch since = sinceHeard.get(node);
    return since != null && since.elapsed().compareTo(time) < 0;
  }

  private void checkSlowNodes() {
    limits.forEach(Limit::tick);
    for (Wait wait : waits) {
      long ticks = wait.silentTicks.getAndIncrement();
      if (ticks > wait.silence.dividedBy(TICK)) {
        wait.giveUp.run();
      } else if (ticks > 0 && beingChecked.add(wait.node)) {
        check(wait.node);
      } else if (ticks >= SHORT.dividedBy(TICK)
          && wait.node.getScheme().equals("https")
          && beingKnockedAt.add(wait.node)) {
        Thread.startVirtualThread(() -> knock(wait.node));
      }
    }
  }

  /** A health check may wait behind a flood of handshakes. What is not TLS is refused at once. */
  private void knock(URI node) {
    try (var socket = new Socket()) {
      connect(socket, node);
      socket.setSoTimeout((int) SHORT.toMillis());
      socket.getOutputStream().write(0);
      if (socket.getInputStream().read() >= 0) {
        heard(node);
      }
    } catch (IOException _) {
      // Then the node stays unheard.
    } finally {
      beingKnockedAt.remove(node);
    }
  }

  private static void connect(Socket socket, URI node) throws IOException {
    socket.connect(
        new InetSocketAddress(node.getHost(), Client.port(node)), (int) SHORT.toMillis());
  }

  private void check(URI node) {
    var request = HttpRequest.newBuilder(node.resolve("/health")).timeout(LONG).build();
    var _ =
        http.sendAsync(request, BodyHandlers.discarding())
            .whenCompleteAsync(
                (reply, failure) -> {
                  if (failure == null) {
                    heard(node);
                  }
                  boolean gone =
                      failure != null
                          && failure.getCause() instanceof ConnectException
                          && refuses(node);
                  for (Wait wait : waits) {
                    if (wait.node.equals(node)) {
                      if (failure == null
                          && wait.writes
                          && reply.headers().firstValue("Seqshard-Disk").isPresent()) {
                        wait.giveUp.run();
                      } else if (failure == null) {
                        wait.silentTicks.set(0);
                      } else if (gone) {
                        // The process is gone, and its successor would pass the check for ever.
                        wait.giveUp.run();
                      }
                    }
                  }
                  beingChecked.remove(node);
                },
                Thread::startVirtualThread);
  }

  /**
   * Whether the node's machine says that nothing listens. The HTTP client reports a name that does
   * not resolve and a missing route in the same way, and a call may well outlast those.
   */
  private static boolean refuses(URI node) {
    try (var socket = new Socket()) {
      connect(socket, node);
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
