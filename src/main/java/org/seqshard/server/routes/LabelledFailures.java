package org.seqshard.server.routes;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;

/** Keeps why labelled queries failed, since a transfer that has begun can only break. */
final class LabelledFailures {
  private record Label(String user, String text) {}

  private final Cache<Label, Map<String, Object>> failures =
      Caffeine.newBuilder().maximumSize(500).expireAfterWrite(Duration.ofMinutes(10)).build();

  Route route() {
    return Route.get("/v1/query/failure", Access.READER, this::tell).evenWithoutQuorum();
  }

  Route.Handler remembering(Route.Handler query) {
    return exchange -> {
      try {
        query.handle(exchange);
      } catch (SeqshardException e) {
        if (exchange.parameter("label").isPresent()) {
          failures.put(
              label(exchange),
              Map.of("code", e.code(), "message", Exchange.abridge(e.getMessage())));
        }
        throw e;
      }
    };
  }

  private void tell(Exchange exchange) throws IOException {
    Map<String, Object> failure = failures.getIfPresent(label(exchange));
    if (failure == null) {
      throw new SeqshardException(
          ErrorCode.NOT_FOUND, "No query of yours with this label has failed here lately.");
    }
    exchange.sendJson(failure);
  }

  private static Label label(Exchange exchange) {
    return new Label(exchange.caller().name(), Exchange.abridge(exchange.required("label")));
  }
}
