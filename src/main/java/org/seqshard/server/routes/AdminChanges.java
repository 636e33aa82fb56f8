package org.seqshard.server.routes;

import java.util.Optional;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.server.http.Exchange;
import org.seqshard.wire.Command;

/** Passes on which state an admin's client saw, so that the catalog can refuse a late request. */
final class AdminChanges {
  private AdminChanges() {}

  /** A client that does not say what it saw must at least still be waiting. */
  static Optional<Long> sinceIndex(Exchange exchange) {
    Optional<Long> index = exchange.number("since_index", 0, Long.MAX_VALUE);
    if (index.isEmpty()) {
      exchange.requireClientWaits();
    }
    return index;
  }

  static void submit(Catalog catalog, Exchange exchange, Command.Builder command) {
    sinceIndex(exchange).ifPresentOrElse(command::setSinceIndex, () -> command.setBlind(true));
    catalog.submit(command).orThrow();
  }
}
