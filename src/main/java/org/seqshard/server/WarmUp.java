package org.seqshard.server;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.net.Timing;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.Result;
import org.seqshard.common.engine.Dataset;
import org.seqshard.formats.output.OutputFormat;
import org.seqshard.query.gateway.Search;
import org.seqshard.query.sql.Query;
import org.seqshard.query.sql.Sql;
import org.seqshard.server.routes.Engines;
import org.seqshard.wire.RangeKind;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs censuses for random motifs on the cluster's own data, so that a restarted node's first users
 * do not wait for classes to load, connections to open and the interpreter.
 */
record WarmUp(Catalog catalog, Engines engines, Sql sql) {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration LONGEST = Duration.ofSeconds(2);
  private static final int CENSUSES = 400;
  private static final int USUAL_LENGTH = 24;
  private static final int USUAL_MISMATCHES = 2;

  void run() {
    engines.gateway().keepConnected();
    if (!catalog.current().dataset().samples().isEmpty()) {
      // Or the first census of a repeat would wait for a handshake with every node of a copy.
      engines.gateway().meetReplicas(catalog.current(), Timing.CALL);
    }
    var cancellation = new Cancellation();
    CompletableFuture.delayedExecutor(LONGEST.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> cancellation.cancel(ErrorCode.DEADLINE_EXCEEDED, "Time is up."));
    var random = new SplittableRandom();
    try (StateHold hold = catalog.hold()) {
      CatalogState state = hold.state();
      Dataset dataset = state.dataset();
      for (int i = 0; i < CENSUSES && !dataset.samples().isEmpty(); i++) {
        // A random motif of the usual kind has no hits, so short ones take the rest of the path.
        boolean usual = i % 2 == 0;
        String motif =
            random
                .ints(usual ? USUAL_LENGTH : lengthWithFewHits(state), 0, 4)
                .mapToObj(base -> "ACGT".substring(base, base + 1))
                .collect(Collectors.joining());
        Query census = census(motif, usual ? USUAL_MISMATCHES : 0, dataset);
        try (var engine = engines.open(state, dataset, Search.SEEK, cancellation, _ -> {})) {
          Result result = sql.run(census, engine, cancellation);
          try (var _ = result.rows()) {
            OutputFormat.TSV.write(result, OutputStream.nullOutputStream());
          }
        }
      }
    } catch (SeqshardException | IOException e) {
      LOG.debug("The warm-up ended early: {}", e.getMessage());
    }
  }

  /** There are about as many motifs of this length as the suffix array has bytes. */
  private static int lengthWithFewHits(CatalogState state) {
    long bytes = state.ranges(RangeKind.SUFFIX_RANGE).stream().mapToLong(Ranges::bytes).sum();
    return (Long.SIZE - Long.numberOfLeadingZeros(bytes + 1) + 1) / 2;
  }

  private static Query census(String motif, int mismatches, Dataset dataset) {
    var where =
        new StringBuilder("motif = " + Query.literal(motif) + " AND mismatches <= " + mismatches);
    dataset.trackNames().stream()
        .limit(1)
        .forEach(track -> where.append(" AND inside(locus, " + Query.literal(track) + ")"));
    dataset.tagNames().stream()
        .limit(1)
        .forEach(tag -> where.append(" AND tagged(sample, " + Query.literal(tag) + ")"));
    return Query.of(
        "SELECT sample, count(*) AS hits FROM matches WHERE " + where + " GROUP BY sample");
  }
}
