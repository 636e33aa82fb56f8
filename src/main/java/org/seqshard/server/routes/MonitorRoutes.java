package org.seqshard.server.routes;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.net.OwnDisk;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;

/**
 * What supervisors, load balancers and Prometheus ask of one node.
 *
 * @param serving whether the node has joined and warmed up, and is not stopping
 */
public record MonitorRoutes(
    Catalog catalog, BooleanSupplier serving, OwnDisk disk, PrometheusMeterRegistry meters) {
  public List<Route> routes() {
    return List.of(
        Route.get("/health", Access.ANYONE, this::health),
        Route.get("/ready", Access.ANYONE, this::ready),
        Route.get(
                "/metrics",
                Access.READER,
                exchange ->
                    exchange.send("text/plain; version=0.0.4; charset=utf-8", meters::scrape))
            .evenWithoutQuorum());
  }

  private void health(Exchange exchange) throws IOException {
    if (disk.isStalled()) {
      exchange.setHeader("Seqshard-Disk", "stalled");
    }
    exchange.sendJson(Map.of("alive", true));
  }

  private void ready(Exchange exchange) throws IOException {
    catalog.current().requireMigrated();
    if (!serving.getAsBoolean()) {
      throw new SeqshardException(ErrorCode.UNAVAILABLE, "The node is starting or stopping.");
    }
    if (!ClusterRoutes.hasQuorum(catalog)) {
      throw new SeqshardException(
          ErrorCode.NO_QUORUM, "The node cannot reach a majority of the voters.");
    }
    exchange.sendJson(Map.of("ready", true));
  }
}
