package org.seqshard.ingest.build;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.table.Build;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.BuildRecord;
import org.seqshard.wire.BuildReport;
import org.seqshard.wire.BuildReportRequest;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.IngestGrpc.IngestBlockingStub;
import org.seqshard.wire.RecallRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Directs this node's builds, one at a time, and tells how far any node's has come. */
public final class BuildRunner {
  private static final Logger LOG = LoggerFactory.getLogger(BuildRunner.class);
  private static final Duration QUESTION_DEADLINE = Duration.ofSeconds(2);

  private final Catalog catalog;
  private final NodeCalls calls;
  private volatile @Nullable BuildProgress running;

  public BuildRunner(Catalog catalog, NodeCalls calls) {
    this.catalog = catalog;
    this.calls = calls;
  }

  /**
   * Returns the commit's changes to ranges.
   *
   * @param parent held, and no older than the turn
   */
  public CommitVersion run(BuildTurns.Turn turn, CatalogState parent, BinTask task) {
    var progress = new BuildProgress(catalog.self().getNode(), task);
    running = progress;
    try (var world = new LiveWorld(catalog, calls, turn, progress)) {
      Map<Long, Set<String>> recalled = turn.isResumed() ? recall(turn.work()) : Map.of();
      var build = new Build(world, turn.work(), task.getRebuild(), recalled);
      CommitVersion files = new BuildSteps(build, parent).run(task);
      LOG.info("Build {} of {}", turn.id(), progress.summary());
      return files.toBuilder().setCutBy(parent.settings()).build();
    } finally {
      running = null;
    }
  }

  /** Like {@link #run}, but makes every range anew. */
  public CommitVersion rebuild(BuildTurns.Turn turn, CatalogState parent, BinTask.Builder how) {
    return run(turn, parent, how.setRebuild(true).setIndex(parent.index()).build());
  }

  private Map<Long, Set<String>> recall(long work) {
    var request = RecallRequest.newBuilder().setWork(work).build();
    Map<Long, Set<String>> recalled = new ConcurrentHashMap<>();
    List<String> nodes =
        catalog.current().nodes().keySet().stream()
            .filter(node -> calls.outOfReachFor(node).isZero())
            .toList();
    var _ =
        InParallel.sideBySide(
            nodes,
            node -> {
              ask(node, stub -> stub.recall(request)).stream()
                  .flatMap(reply -> reply.getKeysList().stream())
                  .forEach(
                      key ->
                          recalled
                              .computeIfAbsent(key, _ -> ConcurrentHashMap.newKeySet())
                              .add(node));
              return node;
            });
    return recalled;
  }

  /** Of the build that this node directs, if it does. */
  public Optional<BuildReport> ownReport() {
    return Optional.ofNullable(running).map(BuildProgress::report);
  }

  /** Of the cluster's build, if there is one and its node answers. */
  public Optional<BuildReport> report() {
    return catalog
        .current()
        .build()
        .filter(BuildRecord::hasBuilder)
        .flatMap(
            build ->
                ask(
                    build.getBuilder().getNode(),
                    stub -> stub.reportBuild(BuildReportRequest.getDefaultInstance())))
        .filter(report -> !report.getNode().isEmpty());
  }

  private <T> Optional<T> ask(String node, Function<IngestBlockingStub, T> question) {
    try {
      return Optional.of(
          calls.call(node, stub -> question.apply(stub.withDeadlineAfter(QUESTION_DEADLINE))));
    } catch (SeqshardException _) {
      return Optional.empty();
    }
  }
}
