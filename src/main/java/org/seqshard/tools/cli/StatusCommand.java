package org.seqshard.tools.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Json;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.routes.ClusterStatus;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show the version, the nodes, the ranges and the work under way.")
final class StatusCommand implements Callable<Integer> {
  private static final Call STATUS = Call.get("/v1/status");
  private static final int RANGES_SHOWN = 20;
  private static final int REPLICAS_SHOWN = 4;

  @Option(names = "--json", description = "Print all of it as JSON.")
  private boolean json;

  @Option(
      names = "--wait",
      paramLabel = "S",
      description = "Wait up to S seconds for the cluster to be whole, and fail if it is not.")
  private long waitSeconds = -1;

  @Mixin private final Connection connection = new Connection();

  /** What is printed is what decides the exit code. */
  private @Nullable ClusterStatus seen;

  @Override
  public Integer call() throws IOException {
    try (Client client = connection.open()) {
      if (waitSeconds < 0
          || !Patience.await(Duration.ofSeconds(waitSeconds), () -> isWhole(client))) {
        seen = client.send(STATUS).json(ClusterStatus.class);
      }
      ClusterStatus status = Objects.requireNonNull(seen);
      if (json) {
        Terminal.results().write(Json.write(status));
        System.out.println();
      } else {
        print(status);
      }
      return waitSeconds < 0 || status.problems().isEmpty() ? ExitCode.OK : ExitCode.UNAVAILABLE;
    }
  }

  /** A node that is starting keeps its port shut. */
  private boolean isWhole(Client client) {
    try {
      seen = client.send(STATUS).json(ClusterStatus.class);
      return seen.problems().isEmpty();
    } catch (SeqshardException e) {
      if (e.code() == ErrorCode.UNAUTHENTICATED || e.code() == ErrorCode.FORBIDDEN) {
        throw e;
      }
      return false;
    }
  }

  static ClusterStatus fetch(Client client) {
    return client.settle(STATUS, ClusterStatus.class);
  }

  private static void print(ClusterStatus status) throws IOException {
    System.out.printf(
        "version %d: %,d samples, %,d bases%n%n",
        status.version(), status.samples(), status.bases());
    Terminal.table(
        List.of("node", "url", "zone", "state", "ranges", "size", "queries"),
        status.nodes().stream()
            .map(
                n ->
                    List.of(
                        n.name(),
                        n.url(),
                        n.zone(),
                        state(n),
                        n.ranges(),
                        size(n.bytes()),
                        n.queries()))
            .toList());
    System.out.println();
    Terminal.table(
        List.of("range", "kind", "files", "size", "up", "replicas"),
        status.ranges().stream()
            .sorted(Comparator.comparingInt(ClusterStatus.Range::available))
            .limit(RANGES_SHOWN)
            .map(
                r ->
                    List.of(
                        r.id(),
                        r.section().isEmpty() ? r.kind() : r.kind() + " (" + r.section() + ")",
                        r.files(),
                        size(r.bytes()),
                        r.available(),
                        some(r.replicas())))
            .toList());
    if (status.ranges().size() > RANGES_SHOWN) {
      System.out.printf(
          "These are the least replicated of %,d ranges; --json lists all.%n",
          status.ranges().size());
    }
    System.out.println();
    status
        .tasks()
        .forEach(task -> System.out.println("Under way on " + task.node() + ": " + task.task()));
    System.out.println(
        status.problems().isEmpty()
            ? "The cluster is whole."
            : String.join("\n", status.problems()));
  }

  private static String state(ClusterStatus.Node node) {
    return (node.up() ? "up" : "DOWN")
        + (node.voter() ? ", voter" : "")
        + (node.draining() ? ", draining" : "");
  }

  private static String size(long bytes) {
    return "%,.1f MB".formatted(bytes / 1e6);
  }

  private static String some(List<String> nodes) {
    int shown = Math.min(REPLICAS_SHOWN, nodes.size());
    String names = String.join(" ", nodes.subList(0, shown));
    return shown == nodes.size() ? names : "%s and %,d more".formatted(names, nodes.size() - shown);
  }
}
