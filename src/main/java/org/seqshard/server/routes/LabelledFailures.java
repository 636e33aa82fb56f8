package org.seqshard.server.routes;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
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
  private static final Duration KEPT_FOR = Duration.ofMinutes(10);

  /** Some 500 usual messages. Each user has that, so nobody's failures push out another's. */
  private static final int CHARS_A_USER = 128 << 10;

  private static final int CHARS_OF_AN_ENTRY = 128;

  private record Failure(ErrorCode code, String message) {}

  private final LoadingCache<String, Cache<HashCode, Failure>> byUser =
      Caffeine.newBuilder()
          .expireAfterAccess(KEPT_FOR)
          .build(
              _ ->
                  Caffeine.newBuilder()
                      .maximumWeight(CHARS_A_USER)
                      .<HashCode, Failure>weigher(
                          (_, failure) -> CHARS_OF_AN_ENTRY + failure.message.length())
                      .expireAfterWrite(KEPT_FOR)
                      .build());

  Route route() {
    return Route.get("/v1/query/failure", Access.READER, this::tell).evenWithoutQuorum();
  }

  Route.Handler remembering(Route.Handler query) {
    return exchange -> {
      try {
        query.handle(exchange);
      } catch (SeqshardException e) {
        if (exchange.parameter("label").isPresent()) {
          failures(exchange)
              .put(label(exchange), new Failure(e.code(), Exchange.abridge(e.getMessage())));
        }
        throw e;
      }
    };
  }

  private void tell(Exchange exchange) throws IOException {
    Failure failure = failures(exchange).getIfPresent(label(exchange));
    if (failure == null) {
      throw new SeqshardException(
          ErrorCode.NOT_FOUND, "No query of yours with this label has failed here lately.");
    }
    exchange.sendJson(Map.of("code", failure.code, "message", failure.message));
  }

  private Cache<HashCode, Failure> failures(Exchange exchange) {
    return byUser.get(exchange.caller().name());
  }

  private static HashCode label(Exchange exchange) {
    return Hashing.sha256().hashUnencodedChars(exchange.required("label"));
  }
}
