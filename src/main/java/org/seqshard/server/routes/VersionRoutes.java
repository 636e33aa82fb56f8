package org.seqshard.server.routes;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.api.Versions;
import org.seqshard.common.api.Versions.Version;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;
import org.seqshard.wire.CatalogHead;
import org.seqshard.wire.Command;
import org.seqshard.wire.PinVersion;
import org.seqshard.wire.VersionRecord;

/** The versions that can still be read. Each call answers with their list. */
public record VersionRoutes(Catalog catalog) {
  private static final long MOST_KEPT = 10_000;
  private static final long MOST_DAYS = 36_500;

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/versions", Access.READER, this::list),
        Route.post("/v1/versions/keep", Access.ADMIN, this::keep),
        Route.post("/v1/pins", Access.ADMIN, this::pin),
        Route.delete("/v1/pins", Access.ADMIN, this::unpin));
  }

  private void list(Exchange exchange) throws IOException {
    try (StateHold hold = catalog.hold()) {
      CatalogHead head = hold.state().head();
      exchange.sendJson(
          new Versions(
              head.getKeepVersions(),
              head.getKeepDays(),
              catalog.current().index(),
              head.getVersionsList().stream().map(version -> describe(version, head)).toList()));
    }
  }

  private static Version describe(VersionRecord version, CatalogHead head) {
    return new Version(
        version.getVersion(),
        version.getVersion() == 0
            ? ""
            : Instant.ofEpochSecond(version.getCommittedMillis() / 1000).toString(),
        head.getPinsMap().entrySet().stream()
            .filter(pin -> pin.getValue() == version.getVersion())
            .map(Map.Entry::getKey)
            .sorted()
            .toList());
  }

  private void keep(Exchange exchange) throws IOException {
    Optional<Long> days = exchange.number("days", 0, MOST_DAYS);
    long count =
        exchange
            .number("count", 1, MOST_KEPT)
            .or(() -> days.map(_ -> (long) catalog.current().head().getKeepVersions()))
            .orElseThrow(() -> Exchange.missing("count or days"));
    change(
        exchange,
        Command.newBuilder().setKeepVersions((int) count).setKeepDays(days.orElse(0L).intValue()));
  }

  private void pin(Exchange exchange) throws IOException {
    var request = PinVersion.newBuilder().setName(exchange.required("name"));
    try (StateHold newest = catalog.hold()) {
      request.setVersion(
          exchange.number("version", 0, Long.MAX_VALUE).orElse(newest.state().version()));
    }
    change(exchange, Command.newBuilder().setPinVersion(request));
  }

  private void unpin(Exchange exchange) throws IOException {
    change(exchange, Command.newBuilder().setUnpinVersion(exchange.required("name")));
  }

  private void change(Exchange exchange, Command.Builder command) throws IOException {
    AdminChanges.submit(catalog, exchange, command);
    list(exchange);
  }
}
