package org.seqshard.server.routes;

import java.io.IOException;
import java.util.List;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.engine.Dataset;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;
import org.seqshard.wire.SampleRecord;

/** The names that a query may use, for completion. */
public record NameRoutes(Catalog catalog) {
  public record Names(long version, List<String> tags, List<String> tracks, List<String> samples) {}

  public List<Route> routes() {
    return List.of(Route.get("/v1/names", Access.READER, this::names));
  }

  private void names(Exchange exchange) throws IOException {
    try (StateHold hold = catalog.hold()) {
      Dataset dataset = hold.state().dataset();
      exchange.sendJson(
          new Names(
              dataset.version(),
              List.copyOf(dataset.tagNames()),
              List.copyOf(dataset.trackNames()),
              dataset.samples().stream().map(SampleRecord::getName).toList()));
    }
  }
}
