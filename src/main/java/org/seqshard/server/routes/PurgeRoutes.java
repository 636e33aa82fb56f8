package org.seqshard.server.routes;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.seqshard.ingest.Loads;
import org.seqshard.ingest.purge.PurgeReport;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;

/** Taking removed samples off the disks, and checking that they are gone. */
public record PurgeRoutes(Loads loads, ChangeCalls changes) {
  private static final long USUAL_WAIT_SECONDS = 120;
  private static final long LONGEST_WAIT_SECONDS = 3600;

  public List<Route> routes() {
    return List.of(
        Route.post("/v1/purge", Access.ADMIN, this::purge),
        Route.get("/v1/purge", Access.ADMIN, this::verify));
  }

  private void purge(Exchange exchange) throws IOException {
    boolean endPins = exchange.flag("end_pins");
    Optional<Long> spareAfter = exchange.number("spare_after", 0, Long.MAX_VALUE);
    int wait = waitSeconds(exchange);
    byte[] body = exchange.unusedBody();
    PurgeReport report =
        loads.purge(attempt -> changes.make(exchange, body, attempt), endPins, spareAfter, wait);
    exchange.note("version", report.version());
    exchange.sendJson(report);
  }

  private void verify(Exchange exchange) throws IOException {
    exchange.sendJson(loads.verifyPurge(waitSeconds(exchange)));
  }

  private static int waitSeconds(Exchange exchange) {
    return exchange.number("wait", 0, LONGEST_WAIT_SECONDS).orElse(USUAL_WAIT_SECONDS).intValue();
  }
}
