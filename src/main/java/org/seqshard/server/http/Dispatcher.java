package org.seqshard.server.http;

import io.helidon.http.Header;
import io.helidon.http.HeaderNames;
import io.helidon.http.HeaderValues;
import io.helidon.webserver.CloseConnectionException;
import io.helidon.webserver.http.Handler;
import io.helidon.webserver.http.RoutingResponse;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Suggestion;

/** Takes each request through its token check and its route, and records how it ended. */
final class Dispatcher implements Handler {
  private static final String BEARER = "Bearer ";
  private static final Header NO_SNIFFING =
      HeaderValues.createCached("X-Content-Type-Options", "nosniff");
  private static final Header NO_STORING = HeaderValues.createCached("Cache-Control", "no-store");
  private static final Duration[] BUCKETS =
      LongStream.of(1, 3, 10, 30, 100, 500, 1000, 10_000, 60_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final Map<String, Route> routes;
  private final Function<String, Caller> callers;
  private final AuditLog audit;
  private final MeterRegistry meters;
  private final Map<Kind, Timer> timers = new ConcurrentHashMap<>();
  private final Set<Exchange> open = ConcurrentHashMap.newKeySet();

  private record Kind(String route, String outcome) {}

  Dispatcher(
      List<Route> routes, Function<String, Caller> callers, AuditLog audit, MeterRegistry meters) {
    this.routes =
        routes.stream().collect(Collectors.toMap(r -> r.method() + " " + r.path(), r -> r));
    this.callers = callers;
    this.audit = audit;
    this.meters = meters;
  }

  @Override
  public void handle(ServerRequest request, ServerResponse response) {
    var exchange = new Exchange(request, response);
    String name = request.prologue().method().text() + " " + request.path().path();
    Route route = routes.get(name);
    response.header(NO_SNIFFING).header(NO_STORING);
    open.add(exchange);
    SeqshardException failure = null;
    try {
      if (route == null) {
        throw new SeqshardException(
            ErrorCode.NOT_FOUND,
            "There is no such call." + Suggestion.didYouMean(name, routes.keySet()));
      }
      exchange.authorizeBy(() -> authorize(route, request, exchange));
      if (route.access() != Access.ANYONE) {
        ApiParameters.of(route).ifPresent(exchange::refuseParametersBut);
      }
      route.handler().handle(exchange);
    } catch (Exception | Error e) {
      failure = Failures.explain(e);
    } finally {
      exchange.end();
      open.remove(exchange);
    }
    // Over plain HTTP the command line's token is refused at its greeting.
    boolean refused = failure != null && failure.code() == ErrorCode.UNAUTHENTICATED;
    if (route != null && (route.access() != Access.ANYONE || refused)) {
      record(name, request, exchange, failure);
    }
    if (failure != null) {
      Failures.send(failure, exchange, response);
    }
    // Helidon would say that it closes, and then wait for the client to do so.
    if (exchange.bodyRead() && request.headers().containsToken(HeaderValues.CONNECTION_CLOSE)) {
      // It writes the last chunk of a long reply only here.
      ((RoutingResponse) response).commit();
      throw new CloseConnectionException("The client asked for the connection to be closed.");
    }
  }

  private void authorize(Route route, ServerRequest request, Exchange exchange) {
    if (route.access() == Access.ANYONE) {
      return;
    }
    if (ClientConnection.ofThisThread().isHttp10()) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "Use HTTP/1.1, since HTTP/1.0 cannot tell a whole answer from a broken one. In nginx, set proxy_http_version 1.1.");
    }
    String header = request.headers().value(HeaderNames.AUTHORIZATION).orElse("");
    if (!header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new SeqshardException(
          ErrorCode.UNAUTHENTICATED, "Send a token in the header \"Authorization: Bearer TOKEN\".");
    }
    Caller caller = callers.apply(header.substring(BEARER.length()).strip());
    exchange.setCaller(caller);
    if (caller.access().compareTo(route.access()) < 0) {
      throw new SeqshardException(
          ErrorCode.FORBIDDEN,
          "This call needs an admin's token, and " + caller.name() + " is a reader.");
    }
    if (route.needsQuorum()) {
      caller.requireConfirmed();
    }
  }

  private void record(
      String route, ServerRequest request, Exchange exchange, @Nullable SeqshardException failure) {
    Duration time = exchange.age();
    String outcome = failure == null ? "OK" : failure.code().name();
    timers.computeIfAbsent(new Kind(route, outcome), this::timer).record(time);

    Map<String, Object> line = new LinkedHashMap<>();
    line.put("time", Instant.ofEpochMilli(System.currentTimeMillis()).toString());
    line.put("user", exchange.caller().name());
    line.put("from", request.remotePeer().host());
    line.put("call", route);
    line.put("parameters", Exchange.abridge(request.query().rawValue()));
    line.putAll(exchange.notes());
    line.put("outcome", outcome);
    if (failure != null) {
      line.put("message", Exchange.abridge(failure.getMessage()));
    }
    line.put("millis", time.toMillis());
    line.put("bytes", exchange.replyBytes());
    audit.add(line);
  }

  private Timer timer(Kind kind) {
    return Timer.builder("seqshard.requests")
        .description("Requests by call and outcome")
        .tags("call", kind.route, "outcome", kind.outcome)
        .serviceLevelObjectives(BUCKETS)
        .register(meters);
  }

  Set<Exchange> openExchanges() {
    return open;
  }
}
