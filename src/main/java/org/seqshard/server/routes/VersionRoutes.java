package org.seqshard.server.routes;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Versions;
import org.seqshard.common.api.Versions.Version;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;
import org.seqshard.wire.CatalogHead;
import org.seqshard.wire.Command;
import org.seqshard.wire.RetainVersions;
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
      exchange.sendJson(describe(hold.state().head()));
    }
  }

  private Versions describe(CatalogHead head) {
    return new Versions(
        head.getKeepVersions(),
        head.getKeepDays(),
        head.getIndex(),
        catalog.current().index(),
        head.getVersionsList().stream().map(version -> describe(version, head)).toList());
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
    if (exchange.parameter("count").isEmpty() && exchange.parameter("days").isEmpty()) {
      throw Exchange.missing("count or days");
    }
    change(exchange, RetainVersions::newBuilder);
  }

  private void pin(Exchange exchange) throws IOException {
    String name = exchange.required("name");
    Optional<Long> version = exchange.number("version", 0, Long.MAX_VALUE);
    change(
        exchange,
        () -> {
          var change = RetainVersions.newBuilder();
          change.getPinBuilder().setName(name).setVersion(version.orElseGet(this::newest));
          exchange.parameter("unpin").ifPresent(change::setUnpin);
          return change;
        });
  }

  private long newest() {
    try (StateHold hold = catalog.hold()) {
      return hold.state().version();
    }
  }

  private void unpin(Exchange exchange) throws IOException {
    String name = exchange.required("name");
    change(exchange, () -> RetainVersions.newBuilder().setUnpin(name));
  }

  /** Any of the calls may also set the rule, in the same step. */
  private void change(Exchange exchange, Supplier<RetainVersions.Builder> pins) throws IOException {
    Optional<Long> count = exchange.number("count", 1, MOST_KEPT);
    Optional<Long> days = exchange.number("days", 0, MOST_DAYS);
    new ChangeCalls(catalog)
        .submit(
            exchange,
            () -> {
              RetainVersions.Builder change = pins.get();
              if (count.isPresent() || days.isPresent()) {
                int before = catalog.current().head().getKeepVersions();
                change.setKeepVersions(count.map(Long::intValue).orElse(before));
                change.setKeepDays(days.orElse(0L).intValue());
              }
              return Command.newBuilder().setRetainVersions(change);
            });
    exchange.sendJson(describe(shownOrCurrent()));
  }

  /** The change is made, so a node that has since lost its voters still has to say so. */
  private CatalogHead shownOrCurrent() {
    try (StateHold hold = catalog.hold()) {
      return hold.state().head();
    } catch (SeqshardException _) {
      return catalog.current().head();
    }
  }
}
