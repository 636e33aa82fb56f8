package org.seqshard.faults;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.seqshard.faults.nemesis.Cluster;
import org.seqshard.faults.nemesis.Fault;
import org.seqshard.faults.nemesis.Nemesis;
import org.seqshard.faults.workload.Inspector;
import org.seqshard.faults.workload.Target;
import org.seqshard.tools.cli.local.Ports;
import org.seqshard.tools.client.Client;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of scripts/faults. */
@Command(name = "faults", mixinStandardHelpOptions = true, scope = CommandLine.ScopeType.INHERIT)
public final class Harness {
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Harness()).setExitCodeExceptionMapper(_ -> 2).execute(arguments));
  }

  @Command(description = "Start a cluster, break it while it is used, and judge.")
  int run(
      @Mixin Run run,
      @Option(names = "--nodes", defaultValue = "5", description = "Default: 5.") int nodes,
      @Option(names = "--port", description = "The first of two a node. Default: free ones.")
          @Nullable Integer port,
      @Option(names = "--only", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
          @Nullable List<Fault> only,
      @Option(
              names = "--isolate",
              arity = "0",
              description = "Add partitions and disk faults. Needs root.")
          boolean isolate)
      throws Exception {
    List<Fault> kinds = only == null ? List.of(Fault.values()) : only;
    Path app = Path.of(System.getProperty("seqshard.app"));
    Path history;
    int firstPort = port == null ? Ports.freeBlock(2 * nodes) : port;
    try (var cluster = new Cluster(app, run.dir, nodes, firstPort, isolate);
        Target target = cluster.found()) {
      history =
          run.record(
              target,
              true,
              (workload, recorder, duration) ->
                  new Nemesis(
                          cluster,
                          workload,
                          new Inspector(target.admin(), recorder),
                          new SplittableRandom(run.seed))
                      .rage(kinds, duration));
    }
    return Run.judge(history);
  }

  @Command(description = "Use a new, empty cluster while something else breaks it, and judge.")
  int watch(
      @Mixin Run run,
      @Option(names = "--url", split = ",", required = true, description = "Every node.")
          List<URI> urls,
      @Option(names = "--token", required = true, defaultValue = "${env:SEQSHARD_TOKEN}")
          String token,
      @Option(names = "--ca", defaultValue = "${env:SEQSHARD_CA}") @Nullable Path authority)
      throws Exception {
    try (var target = new Target(new Client(urls, token, authority), authority)) {
      return Run.judge(run.record(target, false, (_, _, duration) -> Thread.sleep(duration)));
    }
  }

  @Command(description = "Judge the history of an earlier run.")
  int judge(@Parameters(paramLabel = "HISTORY") Path history) throws IOException {
    return Run.judge(history);
  }
}
