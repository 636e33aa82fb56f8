package org.seqshard.server.routes;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.index.suffix.Sections;
import org.seqshard.wire.ActivityReport;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.SampleRecord;

/**
 * The cluster as one node sees it.
 *
 * @param copies the synced copies that a commit needs
 * @param tasks loads, merges, splits and repairs under way
 * @param problems none if the cluster is whole
 */
public record ClusterStatus(
    long version,
    int samples,
    long bases,
    int copies,
    List<Node> nodes,
    List<Range> ranges,
    List<Task> tasks,
    List<String> problems) {
  public static final String MIGRATING =
      "No query is answered until the files of an earlier release are rewritten.";

  private static final String LACKING = "Ranges that have yet to get all ";

  public record Node(
      String name,
      String url,
      String zone,
      boolean up,
      boolean voter,
      boolean draining,
      int ranges,
      long bytes,
      int queries) {}

  /** The bounds are keys in hexadecimal; {@code available} counts the replicas that are up. */
  public record Range(
      int id,
      String kind,
      String section,
      String low,
      String high,
      int files,
      long bytes,
      List<String> replicas,
      int available) {}

  public record Task(String node, String task) {}

  /**
   * A node is up if the run that the state lists has reported, and the voters have not lost it.
   * Another run may have an empty folder.
   */
  static ClusterStatus of(
      CatalogState state,
      Map<String, ActivityReport> reports,
      Predicate<String> isLost,
      boolean quorum,
      int neededCopies) {
    Map<String, ActivityReport> up = new HashMap<>(reports);
    up.entrySet()
        .removeIf(
            report -> {
              NodeRecord listed = state.nodes().get(report.getKey());
              return listed == null
                  || listed.getBoot() != report.getValue().getBoot()
                  || (quorum && isLost.test(report.getKey()));
            });
    List<Range> ranges = state.ranges().stream().map(r -> describe(r, up::containsKey)).toList();
    Map<String, List<Range>> held = new HashMap<>();
    for (Range range : ranges) {
      range.replicas.forEach(node -> held.computeIfAbsent(node, _ -> new ArrayList<>()).add(range));
    }
    List<Node> nodes =
        state.nodes().values().stream()
            .sorted(Comparator.comparing(NodeRecord::getHttpUrl))
            .map(
                n ->
                    describe(
                        n, state, up.get(n.getName()), held.getOrDefault(n.getName(), List.of())))
            .toList();
    List<Task> tasks = new ArrayList<>();
    state
        .build()
        .ifPresent(b -> tasks.add(new Task(b.getBuilder().getNode(), "building a version")));
    reports.forEach(
        (node, report) -> report.getTasksList().forEach(t -> tasks.add(new Task(node, t))));
    List<SampleRecord> samples = state.dataset().samples();
    int copies = state.settings().getMinCopies();
    List<String> problems = problems(nodes, reports::containsKey, ranges, copies, quorum);
    long lacking =
        ranges.stream()
            .filter(r -> r.available >= copies && r.replicas.size() < neededCopies)
            .count();
    if (lacking > 0) {
      problems.add(LACKING + neededCopies + " copies: " + lacking + ".");
    }
    state.voters().stream()
        .filter(voter -> !state.nodes().containsKey(voter))
        .forEach(voter -> problems.add("Voter " + voter + " has moved, and is not yet replaced."));
    if (state.awaitsMigration()) {
      problems.add(MIGRATING);
    }
    reports.forEach(
        (node, report) ->
            report.getProblemsList().forEach(p -> problems.add("Node " + node + " " + p)));
    return new ClusterStatus(
        state.version(),
        samples.size(),
        samples.stream().mapToLong(SampleRecord::getBases).sum(),
        copies,
        nodes,
        ranges,
        tasks,
        problems);
  }

  /** Whether nothing is wrong but the migration, and lacking copies, which wait for its end. */
  public boolean onlyMigrates() {
    return problems.stream()
        .filter(problem -> !problem.startsWith(LACKING))
        .toList()
        .equals(List.of(MIGRATING));
  }

  static Range describe(org.seqshard.wire.Range range, Predicate<String> isUp) {
    return new Range(
        range.getId(),
        range.getKind() == RangeKind.BIN_RANGE ? "bin" : "suffix",
        range.getKind() == RangeKind.BIN_RANGE ? "" : Sections.name(range.getSection()),
        Long.toHexString(range.getLow().getKey()),
        Long.toHexString(range.getHigh().getKey()),
        range.getFilesCount(),
        Ranges.bytes(range),
        range.getReplicasList(),
        (int) range.getReplicasList().stream().filter(isUp).count());
  }

  private static Node describe(
      NodeRecord node, CatalogState state, @Nullable ActivityReport report, List<Range> held) {
    return new Node(
        node.getName(),
        node.getHttpUrl(),
        node.getZone(),
        report != null,
        state.voters().contains(node.getName()),
        node.getDraining(),
        held.size(),
        held.stream().mapToLong(Range::bytes).sum(),
        report == null ? 0 : report.getQueriesCount());
  }

  private static List<String> problems(
      List<Node> nodes, Predicate<String> answers, List<Range> ranges, int copies, boolean quorum) {
    List<String> problems = new ArrayList<>();
    if (!quorum) {
      problems.add(
          "The node asked cannot reach a majority of the voters, so this may be out of date.");
    }
    nodes.stream()
        .filter(node -> !node.up && (node.ranges > 0 || node.voter))
        .map(
            node ->
                answers.test(node.name)
                    ? "Node " + node.name + " answers, but is starting or cannot reach the voters."
                    : "Node " + node.name + " does not answer.")
        .forEach(problems::add);
    long unavailable = ranges.stream().filter(range -> range.available == 0).count();
    long thin = ranges.stream().filter(range -> range.available < copies).count() - unavailable;
    if (unavailable > 0) {
      problems.add("Ranges with no replica that answers: " + unavailable + ".");
    }
    if (thin > 0) {
      problems.add("Ranges with fewer than " + copies + " replicas that answer: " + thin + ".");
    }
    return problems;
  }
}
