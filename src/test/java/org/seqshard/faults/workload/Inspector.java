package org.seqshard.faults.workload;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.stream.Collectors.toCollection;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.seqshard.common.SeqshardException;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.Failure;
import org.seqshard.faults.history.Recorder;
import org.seqshard.server.routes.ClusterStatus;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.upkeep.ClusterCheck;

/** Waits for a cluster to recover, and records whether it did. */
public record Inspector(Client client, Recorder recorder) {
  /** What the docs allow a repair. */
  private static final Duration RECOVERY = Duration.ofMinutes(2);

  private static final String SCAN = "SELECT count(*) FROM matches WHERE motif = 'GATTACA'";

  /** Every node serves, and every file is sound on as many nodes as a load needs. */
  public boolean awaitWhole(String occasion) {
    return await(occasion, this::problems);
  }

  /** Until there are no problems, or the time for a recovery is over. */
  public boolean await(String occasion, Supplier<List<String>> look) {
    long deadline = System.nanoTime() + RECOVERY.toNanos();
    List<String> problems = lookOnce(look);
    while (!problems.isEmpty() && System.nanoTime() < deadline) {
      sleepUninterruptibly(Duration.ofMillis(500));
      problems = lookOnce(look);
    }
    recorder.add(new Event.Inspected(recorder.now(), occasion, problems));
    return problems.isEmpty();
  }

  private static List<String> lookOnce(Supplier<List<String>> look) {
    try {
      return look.get();
    } catch (SeqshardException e) {
      return List.of(e.getMessage());
    }
  }

  public ClusterStatus status(URI node) {
    return client.send(node, Call.get("/v1/status")).json(ClusterStatus.class);
  }

  /** A scan needs every bin range. Without a majority the error names the other kind too. */
  public void askInOutage(int node, Set<String> dead) {
    URI url = client.nodes().get(node);
    ClusterStatus status = status(url);
    var voters = status.nodes().stream().filter(ClusterStatus.Node::voter).toList();
    boolean majority =
        2 * voters.stream().filter(v -> !dead.contains(v.name())).count() > voters.size();
    Set<Integer> lost =
        status.ranges().stream()
            .filter(range -> dead.containsAll(range.replicas()))
            .filter(range -> !majority || range.kind().equals("bin"))
            .map(ClusterStatus.Range::id)
            .collect(toCollection(TreeSet::new));
    Failure failure = null;
    try {
      var _ = client.send(url, Client.queryCall(SCAN).with("search", "scan")).text();
    } catch (SeqshardException e) {
      failure = Failure.of(e);
    }
    recorder.add(new Event.Outage(recorder.now(), node, lost, failure));
  }

  /** Five nodes or more keep a third copy, whose lack {@code status} does not call a problem. */
  List<String> lackingThirdCopies() {
    ClusterStatus status = status(client.nodes().getFirst());
    return status.ranges().stream()
        .filter(range -> status.nodes().size() >= 5 && range.available() < 3)
        .map(range -> "No third copy of " + range)
        .toList();
  }

  /** Shows whether there are cells. */
  String binGroups() {
    try {
      List<ClusterStatus.Range> ranges =
          client.send(Call.get("/v1/status")).json(ClusterStatus.class).ranges();
      return "replicas of each set of bin ranges: "
          + ranges.stream()
              .filter(range -> range.kind().startsWith("bin"))
              .map(range -> Set.copyOf(range.replicas()))
              .distinct()
              .map(Set::size)
              .toList();
    } catch (SeqshardException e) {
      return e.getMessage();
    }
  }

  private List<String> problems() {
    List<String> problems = new ArrayList<>();
    for (URI node : client.nodes()) {
      client.send(node, Call.get("/ready")).close();
      ClusterStatus status = status(node);
      problems.addAll(status.problems());
      status.nodes().stream()
          .filter(other -> !other.up())
          .forEach(other -> problems.add(node + " does not hear " + other.name()));
    }
    if (problems.isEmpty()) {
      var report = client.send(Call.post("/v1/check")).json(ClusterCheck.Report.class);
      problems.addAll(report.problems());
      problems.addAll(report.silentNodes());
    }
    return problems;
  }
}
