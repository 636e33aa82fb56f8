package org.seqshard.server.routes;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.util.Optional;
import org.seqshard.common.api.CallState;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;

/** The ids that clients gave the calls that this node is at work on. Thread-safe. */
public final class OpenCalls {
  private final Multiset<String> ids = ConcurrentHashMultiset.create();

  public Route counting(Route route) {
    return new Route(
        route.method(),
        route.path(),
        route.access(),
        route.needsQuorum(),
        exchange -> run(route.handler(), exchange));
  }

  private void run(Route.Handler handler, Exchange exchange) throws IOException {
    Optional<String> id = exchange.header(CallState.ID_HEADER);
    id.ifPresent(ids::add);
    try {
      handler.handle(exchange);
    } finally {
      id.ifPresent(ids::remove);
    }
  }

  boolean has(String id) {
    return ids.contains(id);
  }
}
