package org.seqshard.server.routes;

import com.google.common.base.Enums;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Foreground;
import org.seqshard.common.Json;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.Result;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.LocusEngine;
import org.seqshard.formats.output.OutputFormat;
import org.seqshard.query.gateway.Search;
import org.seqshard.query.sql.Query;
import org.seqshard.query.sql.Sql;
import org.seqshard.server.admission.Admission;
import org.seqshard.server.admission.LaneTicket;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;

/** Admits a query, holds its version, runs it and writes its answer. */
public record QueryRoute(Catalog catalog, Engines engines, Sql sql, Admission admission) {
  private static final long USUAL_TIMEOUT_SECONDS = 600;
  private static final long LONGEST_TIMEOUT_SECONDS = 86_400;

  /** As bytes and as text while it is decoded, and then as text and as the values in it. */
  private static final int COPIES_OF_A_BODY = 4;

  public List<Route> routes() {
    var failures = new LabelledFailures();
    return List.of(
        Route.post("/v1/query", Access.READER, failures.remembering(this::query))
            .evenWithoutQuorum(),
        failures.route(),
        new ConvertRoute(admission).route());
  }

  private void query(Exchange exchange) throws IOException {
    Foreground.seen();
    var body = new AdmittedBody(exchange);
    OutputFormat format = format(exchange);
    Search search = exchange.parameter("search").map(QueryRoute::search).orElse(Search.AUTO);
    exchange.setTimeout(
        Duration.ofSeconds(
            exchange.number("timeout", 1, LONGEST_TIMEOUT_SECONDS).orElse(USUAL_TIMEOUT_SECONDS)));
    long preview = exchange.number("preview", 1, Integer.MAX_VALUE).orElse(0L);
    body.use(
        admission, (ticket, bytes) -> answer(exchange, ticket, bytes, format, preview, search));
  }

  static OutputFormat format(Exchange exchange) {
    return OutputFormat.named(exchange.parameter("format").orElse("tsv"));
  }

  private void answer(
      Exchange exchange,
      LaneTicket ticket,
      byte[] body,
      OutputFormat format,
      long preview,
      Search search)
      throws IOException {
    try (MemoryBudget.Lease memory = MemoryBudget.OF_HEAP.new Lease("The query's text")) {
      Query query = parse(body, memory);
      String shown = Exchange.abridge(query.text());
      ticket.setSql(shown);
      exchange.note("sql", shown);
      try (StateHold hold = hold(exchange);
          LocusEngine engine = engine(hold.state(), exchange, search, ticket)) {
        Result result = sql.run(query, engine, exchange.cancellation(), ticket::becomeHeavy);
        try (RowSource _ = result.rows()) {
          format.check(result.headings());
          exchange.setHeader("Seqshard-Version", Long.toString(engine.dataset().version()));
          exchange.note("version", engine.dataset().version());
          exchange.send(
              preview > 0 ? "application/octet-stream" : format.contentType(),
              out ->
                  exchange.note(
                      "rows",
                      preview > 0
                          ? format.writeWithPreview(result, preview, out)
                          : format.write(result, out)),
              ticket::beginAnswer);
        }
      }
    }
  }

  private StateHold hold(Exchange exchange) {
    try {
      exchange.caller().requireConfirmed();
      StateHold hold = catalog.hold();
      try {
        requireToken(exchange, hold.state());
      } catch (RuntimeException e) {
        hold.close();
        throw e;
      }
      return hold;
    } catch (SeqshardException e) {
      if (e.code() == ErrorCode.NO_QUORUM) {
        engines.gateway().requireReachable(catalog.current(), exchange.age());
      }
      throw e;
    }
  }

  /** Users change only with the epoch, so most queries need no second look. */
  private static void requireToken(Exchange exchange, CatalogState state) {
    if (state.epoch() > exchange.caller().epoch()) {
      exchange.authorizeAgain();
      exchange.caller().requireConfirmed();
    }
  }

  private LocusEngine engine(
      CatalogState state, Exchange exchange, Search search, LaneTicket ticket) {
    Dataset dataset =
        state.dataset(
            exchange.parameter("version").map(state::versionNamed).orElse(state.version()));
    return engines.open(state, dataset, search, exchange.cancellation(), ticket);
  }

  private static Search search(String way) {
    return Enums.getIfPresent(Search.class, way.toUpperCase(Locale.ROOT))
        .toJavaUtil()
        .orElseThrow(() -> bad("search is auto, seek, local or scan, not \"" + way + "\"."));
  }

  private static Query parse(byte[] body, MemoryBudget.Lease memory) {
    memory.take((long) COPIES_OF_A_BODY * body.length);
    return parse(body);
  }

  /** No SQL starts with a brace, so the body tells its own form whatever its Content-Type. */
  private static Query parse(byte[] body) {
    String text = Query.decode(body);
    if (!text.stripLeading().startsWith("{")) {
      return Query.of(text);
    }
    QueryBody json = Json.readRequest(body, QueryBody.class);
    if (json.sql() == null) {
      throw bad("The JSON needs the member \"sql\".");
    }
    return new Query(
        json.sql(),
        json.motifs() == null ? List.of() : json.motifs().stream().map(QueryRoute::motif).toList());
  }

  private static Query.Motif motif(QueryBody.@Nullable Motif given) {
    if (given == null || given.motif() == null) {
      throw bad("Each of the motifs needs the member \"motif\".");
    }
    return new Query.Motif(Objects.requireNonNullElse(given.name(), given.motif()), given.motif());
  }

  private static SeqshardException bad(String message) {
    return new SeqshardException(ErrorCode.BAD_QUERY, message);
  }
}
