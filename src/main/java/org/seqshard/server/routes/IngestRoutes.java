package org.seqshard.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.input.ProxyInputStream;
import org.seqshard.common.BulkMemory;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Foreground;
import org.seqshard.common.HeapRoom;
import org.seqshard.common.Json;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.ChangeRules;
import org.seqshard.common.api.Outcome;
import org.seqshard.common.api.TemplateReceipt;
import org.seqshard.common.api.TrackTarget;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.ingest.Loads;
import org.seqshard.server.http.Access;
import org.seqshard.server.http.Exchange;
import org.seqshard.server.http.Route;

/** Files in and out, and the commits that make versions of them. */
public record IngestRoutes(Loads loads, ChangeCalls changes) {
  private static final long LARGEST_UPLOAD_BYTES = 256L << 30;
  private static final int LARGEST_PIECE_BYTES = 4 << 20;
  private static final int STEP_BYTES = 1 << 16;
  private static final int HEAP_BYTES_A_BYTE_OF_ALIASES = 12;

  public List<Route> routes() {
    return List.of(
        Route.post("/v1/uploads/genome", Access.ADMIN, this::uploadGenome),
        Route.post("/v1/uploads/packed-genome", Access.ADMIN, this::uploadPackedGenome),
        Route.post("/v1/uploads/template", Access.ADMIN, this::uploadTemplate),
        Route.post("/v1/uploads/template-copy", Access.ADMIN, this::copyTemplate),
        Route.get("/v1/uploads/templates", Access.ADMIN, this::listTemplates),
        Route.get("/v1/uploads/template-piece", Access.ADMIN, this::templatePiece),
        Route.post("/v1/uploads/track", Access.ADMIN, this::uploadTrack),
        Route.post("/v1/uploads/discard", Access.ADMIN, this::discard),
        Route.post("/v1/changes", Access.ADMIN, this::commit),
        Route.get("/v1/build", Access.READER, this::buildStatus),
        Route.get("/v1/fasta", Access.READER, this::export));
  }

  private void uploadGenome(Exchange exchange) throws IOException {
    exchange.sendJson(loads.uploadGenome(upload(exchange), fileName(exchange)));
  }

  private void uploadPackedGenome(Exchange exchange) throws IOException {
    exchange.sendJson(
        loads.uploadPackedGenome(
            upload(exchange),
            fileName(exchange),
            exchange.parameter("template"),
            exchange.parameter("second")));
  }

  private void copyTemplate(Exchange exchange) throws IOException {
    var earlier =
        new TemplateReceipt(
            exchange.required("template"), exchange.number("purged", 0, Long.MAX_VALUE).orElse(0L));
    long beside = exchange.number("beside", 0, Long.MAX_VALUE).orElse(Long.MAX_VALUE);
    exchange.sendJson(loads.templates().copy(earlier, exchange.required("from"), beside));
  }

  private void listTemplates(Exchange exchange) throws IOException {
    exchange.sendJson(loads.templates().kept());
  }

  private void templatePiece(Exchange exchange) throws IOException {
    byte[] piece =
        loads
            .templates()
            .piece(
                exchange.required("template"),
                exchange.number("from", 0, Long.MAX_VALUE).orElse(0L),
                exchange
                    .number("bytes", 0, LARGEST_PIECE_BYTES)
                    .map(Long::intValue)
                    .orElse(LARGEST_PIECE_BYTES));
    exchange.send(
        "application/octet-stream",
        out -> {
          for (int at = 0; at < piece.length; at += STEP_BYTES) {
            int step = Math.min(STEP_BYTES, piece.length - at);
            Foreground.giveWay(step);
            out.write(piece, at, step);
          }
        });
  }

  private void uploadTemplate(Exchange exchange) throws IOException {
    exchange.sendJson(
        loads.templates().upload(upload(exchange), exchange.number("purged", 0, Long.MAX_VALUE)));
  }

  private void uploadTrack(Exchange exchange) throws IOException {
    TrackTarget target =
        exchange.parameter("genome").isEmpty() && exchange.parameter("sample").isPresent()
            ? new TrackTarget.OfSample(exchange.required("sample"))
            : new TrackTarget.OfUpload(
                exchange.required("genome"), exchange.parameter("sample").orElse(null));
    int ahead =
        exchange.number("options_bytes", 0, ChangeRules.LARGEST_BODY_BYTES).orElse(0L).intValue();
    try (MemoryBudget.Lease memory = MemoryBudget.OF_HEAP.new Lease("The track's aliases")) {
      if (ahead > 0) {
        memory.take((long) HEAP_BYTES_A_BYTE_OF_ALIASES * ahead);
      }
      InputStream body = upload(exchange);
      String inBody = new String(body.readNBytes(ahead), UTF_8);
      var options = RegionOptions.decode(exchange.parameter("options").orElse("") + "&" + inBody);
      exchange.sendJson(loads.uploadTrack(body, fileName(exchange), options, target));
    }
  }

  private InputStream upload(Exchange exchange) {
    loads.turns().requireInReach();
    return new ProxyInputStream(exchange.bodyStream(LARGEST_UPLOAD_BYTES)) {
      @Override
      protected void afterRead(int bytes) {
        Foreground.giveWay(bytes);
        BulkMemory.giveWayToBuild();
      }
    };
  }

  private static String fileName(Exchange exchange) {
    return exchange.parameter("file").orElse("upload");
  }

  private void discard(Exchange exchange) throws IOException {
    loads.discard(Stream.of(exchange.json(String[].class)).filter(Objects::nonNull).toList());
    exchange.sendJson(Map.of());
  }

  private void commit(Exchange exchange) throws IOException {
    exchange.allowBodyOf(ChangeRules.LARGEST_CHANGE_BYTES);
    try (HeapRoom.ChangeLease memory = HeapRoom.OF_HEAP.new ChangeLease()) {
      byte[] body = readCharged(exchange, memory);
      exchange.authorizeAgain();
      try {
        memory.reach(body.length, Json.countValues(body));
      } catch (SeqshardException e) {
        if (e.code() != ErrorCode.TOO_LARGE) {
          throw e;
        }
        // If this is a repeat, its own records may have taken the room.
        exchange.sendJson(changes.make(exchange, body, open -> Loads.refuseUnlessMade(open, e)));
        return;
      }
      commit(exchange, body);
    }
  }

  private static byte[] readCharged(Exchange exchange, HeapRoom.ChangeLease memory)
      throws IOException {
    List<byte[]> pieces = new ArrayList<>();
    do {
      memory.reach((long) STEP_BYTES * pieces.size(), 0);
      pieces.add(exchange.startOfBody(STEP_BYTES));
    } while (pieces.getLast().length == STEP_BYTES);
    return Bytes.concat(pieces.toArray(byte[][]::new));
  }

  private void commit(Exchange exchange, byte[] body) throws IOException {
    Change change = Json.readRequest(body, Change.class);
    exchange.note(
        "samples",
        Exchange.abridge(
            change.samples().stream()
                .filter(Objects::nonNull)
                .map(Change.Sample::name)
                .toList()
                .toString()));
    exchange.note("removed", change.remove());
    Optional<Long> since = exchange.number("since", 0, Long.MAX_VALUE);
    boolean byIndex = since.isEmpty() && ChangeCalls.sinceIndex(exchange).isPresent();
    Outcome outcome =
        changes.make(
            exchange,
            body,
            open -> byIndex ? loads.commit(change, open) : loads.commit(change, since, open));
    exchange.note("version", outcome.version());
    exchange.sendJson(outcome);
  }

  private void buildStatus(Exchange exchange) throws IOException {
    exchange.sendJson(loads.buildStatus().<Object>map(status -> status).orElse(Map.of()));
  }

  private void export(Exchange exchange) throws IOException {
    String sample = exchange.required("sample");
    String region = exchange.parameter("region").orElse(null);
    exchange.send(
        "text/plain; charset=utf-8", out -> loads.exportGenome(sample, region, () -> out));
  }
}
