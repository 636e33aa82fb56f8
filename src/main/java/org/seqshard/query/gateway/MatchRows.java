package org.seqshard.query.gateway;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.index.dna.Candidate;
import org.seqshard.wire.Field;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;

/**
 * A scan of matches, run for thousands of motifs at a time: they share reads, yet no step holds
 * much.
 */
final class MatchRows implements RowSource {
  /** The most groups that one request's motifs may make. */
  private static final int MAX_GROUPS = 1 << 18;

  private static final int MAX_LETTERS = 1 << 21;

  /** A request's look-ups grow with its cost, so a dearer one than this is cut down. */
  private static final double MAX_NANOS = 1e9;

  private static final int DEAR_MOTIFS = 2048;

  /** Motifs with too many candidates are tried again in this many parts, to isolate the repeats. */
  private static final int OVERFLOW_PARTS = 8;

  private final Scan withoutMotifs;
  private final ScanRunner runner;
  private final BiFunction<RowSource, Scan, RowSource> eachRequest;
  private final Deque<List<String>> waiting;
  private RowSource current = RowSource.of(List.of());

  /** The function gets the rows of each request, with the scan of that request's motifs. */
  MatchRows(Scan scan, ScanRunner runner, BiFunction<RowSource, Scan, RowSource> eachRequest) {
    this.eachRequest = eachRequest;
    this.withoutMotifs = withMotifs(scan, List.of());
    this.runner = runner;
    this.waiting = new ArrayDeque<>(requests(scan));
  }

  /** The motifs of each request, as far as that is known before any seek. */
  static List<List<String>> requests(Scan scan) {
    long groups = 1;
    if (groupsByMotif(scan)) {
      for (Output key : scan.getOutputsList()) {
        groups *=
            switch (key.getField()) {
              case SAMPLE -> Dataset.toIds(scan.getSamples()).cardinality();
              case STRAND -> 2;
              case MISMATCHES -> scan.getLeft().getMatches().getMaxMismatches() + 1;
              default -> 1;
            };
      }
    }
    List<String> motifs = scan.getLeft().getMatches().getMotifsList();
    int longest = motifs.stream().mapToInt(String::length).max().orElse(1);
    long most = Math.min(MAX_GROUPS / Math.max(1, groups), MAX_LETTERS / longest);
    return Lists.partition(motifs, Math.clamp(most, 1, Candidate.MAX_MOTIFS));
  }

  static boolean groupsByMotif(Scan scan) {
    return scan.getMeasuresCount() > 0
        && scan.getOutputsList().stream().anyMatch(key -> key.getField() == Field.MOTIF);
  }

  static Scan withMotifs(Scan scan, List<String> motifs) {
    var changed = scan.toBuilder();
    changed.getLeftBuilder().getMatchesBuilder().clearMotifs().addAllMotifs(motifs);
    return changed.build();
  }

  @Override
  public @Nullable RowBatch next() {
    RowBatch batch = current.next();
    while (batch == null && !waiting.isEmpty()) {
      current.close();
      start(waiting.remove());
      batch = current.next();
    }
    return batch;
  }

  /** Starts on the motifs, or else queues them again in parts. */
  private void start(List<String> motifs) {
    Scan scan = withMotifs(withoutMotifs, motifs);
    SearchPlan plan = runner.plan(scan);
    List<List<String>> byChoice = plan.byChoice();
    if (byChoice.size() > 1) {
      waiting.addAll(byChoice);
      return;
    }
    if (motifs.size() > DEAR_MOTIFS
        && (plan.seeks() ? plan.seekNanos() : plan.scanNanos()) > MAX_NANOS) {
      waiting.addAll(Lists.partition(motifs, DEAR_MOTIFS));
      return;
    }
    Optional<RowSource> sought =
        plan.asksSuffixRanges() ? runner.matchesBySeek(scan, plan) : Optional.empty();
    if (sought.isEmpty() && plan.seeks() && !plan.seeksLocally() && motifs.size() > 1) {
      waiting.addAll(Lists.partition(motifs, Math.ceilDiv(motifs.size(), OVERFLOW_PARTS)));
      return;
    }
    RowSource rows = sought.orElseGet(() -> runner.matchesInBins(scan, plan));
    current = eachRequest.apply(rows, scan);
  }

  @Override
  public void close() {
    current.close();
  }
}
