package org.seqshard.upkeep;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CheckReply;
import org.seqshard.wire.CheckRequest;
import org.seqshard.wire.CheckerGrpc;
import org.seqshard.wire.Range;
import org.seqshard.wire.SampleRecord;

/** Has every node read all its files again, and says what is wrong. */
public record ClusterCheck(Catalog catalog, Peers peers) {
  private static final Duration LOOK_EVERY = Duration.ofMillis(200);

  /**
   * What a check found.
   *
   * @param files counting each copy, as {@code bytes} does
   * @param leftoverFiles on the nodes that answered, and awaiting clean-up or a commit
   * @param silentNodes did not answer; that is a problem only if they are replicas
   */
  public record Report(
      long version,
      int ranges,
      long files,
      long bytes,
      long leftoverFiles,
      List<String> silentNodes,
      List<String> problems) {}

  public Report run() {
    try (StateHold hold = catalog.hold()) {
      CatalogState state = hold.state();
      state.requireMigrated();
      List<String> problems = new ArrayList<>(lackingCopies(state));
      List<String> silent = new ArrayList<>();
      Set<String> flaws = new TreeSet<>();
      long leftovers = 0;
      for (var asked : ask(state).entrySet()) {
        String node = asked.getKey();
        try {
          CheckReply reply = awaitUnlessLost(node, asked.getValue());
          reply.getProblemsList().forEach(problem -> problems.add(node + ": " + problem));
          flaws.addAll(reply.getFlawsList());
          leftovers += reply.getLeftoverFiles();
        } catch (SeqshardException e) {
          silent.add(node);
          if (!rangesOf(node, state).isEmpty()) {
            problems.add(node + " was not checked. " + e.getMessage());
          }
        }
      }
      problems.addAll(flaws);
      List<Range> ranges = state.ranges();
      return new Report(
          state.version(),
          ranges.size(),
          ranges.stream().mapToLong(r -> (long) r.getFilesCount() * r.getReplicasCount()).sum(),
          ranges.stream().mapToLong(r -> Ranges.bytes(r) * r.getReplicasCount()).sum(),
          leftovers,
          silent,
          problems);
    }
  }

  /** Reading may rightly take hours, but the held state keeps every node from cleaning up. */
  private CheckReply awaitUnlessLost(String node, CompletableFuture<CheckReply> reply) {
    while (!Patience.await(LOOK_EVERY, reply::isDone)) {
      if (catalog.downFor(node).compareTo(Placement.LOST_AFTER) >= 0) {
        throw new SeqshardException(ErrorCode.UNAVAILABLE, "It is down.");
      }
    }
    return Calls.await(reply);
  }

  private List<String> lackingCopies(CatalogState state) {
    int needed = Placement.of(state, catalog::downFor).neededCopies();
    return state.ranges().stream()
        .filter(range -> range.getReplicasCount() < needed)
        .map(
            r -> "Range %d has %d of %d copies.".formatted(r.getId(), r.getReplicasCount(), needed))
        .toList();
  }

  private Map<String, CompletableFuture<CheckReply>> ask(CatalogState state) {
    List<Integer> samples = state.samples().stream().map(SampleRecord::getId).distinct().toList();
    CheckRequest common = CheckRequest.newBuilder().addAllSamples(samples).build();
    Map<String, CompletableFuture<CheckReply>> asked = new TreeMap<>();
    for (String node : state.nodes().keySet()) {
      CheckRequest request = common.toBuilder().addAllRanges(rangesOf(node, state)).build();
      var checker = CheckerGrpc.newStub(peers.channel(node));
      asked.put(node, Calls.ask(node, reply -> checker.check(request, reply)));
    }
    return asked;
  }

  private static List<Range> rangesOf(String node, CatalogState state) {
    return state.ranges().stream().filter(r -> r.getReplicasList().contains(node)).toList();
  }
}
