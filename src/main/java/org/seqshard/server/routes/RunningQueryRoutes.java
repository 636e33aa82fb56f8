package org.seqshard.server.routes;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Caller;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;
import org.seqshard.wire.QueryCancellation;

/** Lists and cancels the queries of the whole cluster. A reader sees only the reader's own. */
public record RunningQueryRoutes(Catalog catalog, Activities activities) {
  /** The header that names the nodes whose queries a list lacks. */
  public static final String UNHEARD = "Seqshard-Unheard-Nodes";

  /** The id reads {@code NUMBER@NODE}. */
  public record Running(String id, String user, String state, long millis, String sql) {}

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/queries", Access.READER, this::list).evenWithoutQuorum(),
        Route.delete("/v1/queries", Access.READER, this::cancel));
  }

  private void list(Exchange exchange) throws IOException {
    Caller caller = exchange.caller();
    List<Running> running = new ArrayList<>();
    var reports = activities.gather();
    var unheard = new TreeSet<>(catalog.current().nodes().keySet());
    unheard.removeAll(reports.keySet());
    if (!unheard.isEmpty()) {
      exchange.setHeader(UNHEARD, String.join(", ", unheard));
    }
    for (var report : reports.entrySet()) {
      for (var query : report.getValue().getQueriesList()) {
        if (caller.access() == Access.ADMIN || query.getUser().equals(caller.name())) {
          String id = query.getId() + "@" + report.getKey();
          running.add(
              new Running(
                  id, query.getUser(), query.getState(), query.getMillis(), query.getSql()));
        }
      }
    }
    running.sort(Comparator.comparingLong(Running::millis).reversed());
    exchange.sendJson(running);
  }

  private void cancel(Exchange exchange) throws IOException {
    String[] id = exchange.required("id").split("@", 2);
    Long number = Longs.tryParse(id[0]);
    if (number == null || id.length < 2 || !catalog.current().nodes().containsKey(id[1])) {
      throw Activities.noSuchQuery();
    }
    activities.cancel(
        id[1],
        QueryCancellation.newBuilder()
            .setId(number)
            .setUser(exchange.caller().name())
            .setAdmin(exchange.caller().access() == Access.ADMIN)
            .build());
    exchange.sendJson(Map.of());
  }
}
