package org.seqshard.server.routes;

import java.util.Optional;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.server.http.Exchange;
import org.seqshard.wire.Command;

/** Passes on which state an admin's client saw, so that the catalog can refuse a late request. */
final class AdminChanges {
  private AdminChanges() {}

  static Optional<Long> sinceIndex(Exchange exchange) {
    return exchange.number("since_index", 0, Long.MAX_VALUE);
  }

  static void submit(Catalog catalog, Exchange exchange, Command.Builder command) {
    sinceIndex(exchange).ifPresent(command::setSinceIndex);
    catalog.submit(command).orThrow();
  }
}
