package org.seqshard.server.http;

import static java.util.Objects.requireNonNull;

import com.sun.management.UnixOperatingSystemMXBean;
import io.helidon.common.tls.Tls;
import io.helidon.webserver.WebServer;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Chores;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's HTTP port. */
public final class HttpService implements AutoCloseable {
  private static final int CONNECTIONS = 4096;
  private static final int HANDSHAKES_A_CORE = 4;
  private static final long AUDIT_FILE_BYTES = 64 << 20;
  private static final Duration TICK = Duration.ofMillis(200);
  private static final Logger LOG = LoggerFactory.getLogger(HttpService.class);
  private static final Duration PORT_CHECK = Duration.ofSeconds(2);
  private static final Duration RENEWAL = Duration.ofHours(1);

  private final InetSocketAddress address;
  private final AuditLog audit;
  private final Dispatcher dispatcher;
  private final @Nullable Tls tls;
  private final IntFunction<WebServer> serverAt;
  private volatile WebServer server;
  private final Chores chores = new Chores(Chores.STEADY_CLOCK);
  private boolean closed;

  /** 0 until it is first to be open. */
  private int openedPort;

  /**
   * Where to listen, what issues certificates if over TLS, and how long a read waits for a client.
   */
  public record Port(
      InetSocketAddress address, @Nullable Supplier<Tls> tls, Duration longestSilence) {
    public Port(InetSocketAddress address, @Nullable Supplier<Tls> tls) {
      this(address, tls, Exchange.LONGEST_STALL);
    }
  }

  /**
   * Prepares the port, which is shut until {@link #open}.
   *
   * @param callers gives a token's user, or throws UNAUTHENTICATED
   */
  public HttpService(
      Port port,
      List<Route> routes,
      Function<String, Caller> callers,
      Path auditFile,
      MeterRegistry meters) {
    audit = new AuditLog(auditFile, AUDIT_FILE_BYTES);
    dispatcher = new Dispatcher(routes, callers, audit, meters);
    FunctionCounter.builder("seqshard.audit.lost.lines", audit, AuditLog::lostLines)
        .register(meters);
    address = port.address;
    tls = port.tls == null ? null : port.tls.get();
    serverAt = number -> server(port, number);
    server = serverAt.apply(address.getPort());
    chores.repeat("watching requests", TICK, this::inspectExchanges);
    chores.repeat("writing the audit log", TICK, audit::flush);
    chores.repeat("keeping its clients' port open", PORT_CHECK, this::reopenIfShut);
    if (port.tls != null) {
      renewHourly(port.tls);
    }
  }

  private WebServer server(Port port, int number) {
    var config =
        WebServer.builder()
            .address(port.address.getAddress())
            .port(number)
            .directHandlers(Failures.beforeRouting())
            .shutdownHook(false)
            .maxTcpConnections(mostConnections())
            .backlog(CONNECTIONS)
            // Helidon's NIO sockets have no read timeout, and write 8 KB at a time.
            .useNio(false)
            .connectionOptions(
                new TimedReads().tcpNoDelay(true).readTimeout(port.longestSilence).buildPrototype())
            .addConnectionSelector(new WatchedHttp1())
            .routing(routing -> routing.any(dispatcher));
    if (tls != null) {
      int turns = HANDSHAKES_A_CORE * Runtime.getRuntime().availableProcessors();
      config.tls(GatedTls.over(tls, new HandshakeTurns(turns)));
    }
    return config.build();
  }

  /**
   * Helidon shuts its port if it once cannot accept, as when no file can be opened, and goes on
   * saying that it runs. Only a port that is shut can be bound.
   */
  private synchronized void reopenIfShut() {
    if (closed || openedPort == 0) {
      return;
    }
    try (var probe = new ServerSocket()) {
      probe.bind(new InetSocketAddress(address.getAddress(), openedPort));
    } catch (IOException _) {
      return;
    }
    LOG.warn("The clients' port has shut, and is opened again.");
    server.stop();
    server = serverAt.apply(openedPort);
    open();
  }

  /** Leaves half of the descriptors to files and other nodes. */
  private static int mostConnections() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? (int) Math.min(CONNECTIONS, system.getMaxFileDescriptorCount() / 2)
        : CONNECTIONS;
  }

  /**
   * Starts listening, unless that has been done or the service is closed. If it throws, the port is
   * opened once it is free.
   */
  public synchronized void open() {
    if (!closed && !server.isRunning() && !server.start().isRunning()) {
      // Helidon starts a server only once, even in vain.
      openedPort = openedPort == 0 ? address.getPort() : openedPort;
      server = serverAt.apply(openedPort);
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "Cannot listen on %s:%d. Is the port in use?"
              .formatted(address.getHostString(), address.getPort()));
    }
    openedPort = closed ? 0 : server.port();
  }

  /** Later connections get a fresh certificate, so none runs out however long the node runs. */
  void renew(Supplier<Tls> issuer) {
    requireNonNull(tls).reload(issuer.get());
  }

  private void renewHourly(Supplier<Tls> issuer) {
    var isFresh = new AtomicBoolean(true);
    chores.repeat(
        "renewing its certificate",
        RENEWAL,
        () -> {
          if (!isFresh.getAndSet(false)) {
            renew(issuer);
          }
        });
  }

  /** Every timeout depends on this, so trouble with one request must not spare the others. */
  private void inspectExchanges() {
    RuntimeException failure = null;
    for (Exchange exchange : dispatcher.openExchanges()) {
      try {
        exchange.inspect();
      } catch (RuntimeException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** See {@link Chores#problems}. */
  public List<String> problems() {
    return chores.problems();
  }

  /** The audit log loses lines rather than leave its disk fewer free bytes. */
  public void keepFree(LongSupplier bytes) {
    audit.keepFree(bytes);
  }

  /** Whether a request has been under way for so long. */
  public boolean hasRequestOlderThan(Duration age) {
    return dispatcher.openExchanges().stream().anyMatch(open -> open.age().compareTo(age) > 0);
  }

  public int port() {
    return server.port();
  }

  /** Waits until the requests that are under way now have ended, or for this long. */
  public void awaitRequests(Duration patience) {
    List<Exchange> underWay = List.copyOf(dispatcher.openExchanges());
    var _ =
        Patience.await(
            patience, () -> underWay.stream().noneMatch(dispatcher.openExchanges()::contains));
  }

  @Override
  public synchronized void close() {
    for (Exchange exchange : dispatcher.openExchanges()) {
      exchange.cancellation().cancel(ErrorCode.UNAVAILABLE, "The node is stopping. Ask another.");
    }
    server.stop();
    closed = true;
    audit.flush();
    chores.close();
  }
}
