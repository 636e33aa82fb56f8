package org.seqshard.faults;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.seqshard.faults.nemesis.Cluster;
import org.seqshard.faults.nemesis.Fault;
import org.seqshard.faults.nemesis.Nemesis;
import org.seqshard.faults.workload.Inspector;
import org.seqshard.faults.workload.Target;
import org.seqshard.formats.sheet.SampleSheet;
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
  /** Of a cluster that is running. */
  static final class Address {
    @Option(names = "--url", split = ",", required = true, description = "Every node.")
    List<URI> urls = new ArrayList<>();

    @Option(names = "--token", required = true, defaultValue = "${env:SEQSHARD_TOKEN}")
    String token = "";

    @Option(names = "--ca", defaultValue = "${env:SEQSHARD_CA}")
    @Nullable Path authority;

    Target target() {
      return new Target(new Client(urls, token, authority), authority);
    }
  }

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
          boolean isolate,
      @Option(names = "--deep-at", defaultValue = "2", description = "As for a node. Default: 2.")
          int deepAt,
      @Option(names = "--cache-bytes", description = "As for a node.") @Nullable Long cacheBytes,
      @Option(names = "--cores", split = ",", description = "Pin each node to one, in turn.")
          @Nullable List<Integer> cores,
      @Option(
              names = "--calm",
              defaultValue = "0",
              description = "Seconds to add after each fault.")
          int calm)
      throws Exception {
    List<Fault> kinds = only == null ? List.of(Fault.values()) : only;
    Path app = Path.of(System.getProperty("seqshard.app"));
    Path history;
    int firstPort = port == null ? Ports.freeBlock(2 * nodes) : port;
    var tuning = new Cluster.Tuning(deepAt, cacheBytes, cores == null ? List.of() : cores);
    try (var cluster = new Cluster(app, run.dir, nodes, firstPort, isolate, tuning);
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
                      .rage(kinds, duration, Duration.ofSeconds(calm)));
    }
    return Run.judge(history);
  }

  @Command(description = "Use a new, empty cluster while something else breaks it, and judge.")
  int watch(@Mixin Run run, @Mixin Address address) throws Exception {
    try (Target target = address.target()) {
      return Run.judge(run.record(target, false, (_, _, duration) -> Thread.sleep(duration)));
    }
  }

  @Command(description = "Compare a cluster that holds just this sheet with the reference.")
  int compare(
      @Mixin Address address,
      @Parameters(paramLabel = "SHEET") Path sheet,
      @Option(names = "--at", description = "A retained version.") @Nullable String version,
      @Option(names = "--queries", defaultValue = "200", description = "Default: 200.") int queries,
      @Option(names = "--seed", defaultValue = "1") long seed)
      throws IOException {
    try (Target target = address.target()) {
      var comparison = new Comparison(target.admin(), SampleSheet.read(sheet).samples(), version);
      return comparison.differences(queries, new SplittableRandom(seed)) == 0 ? 0 : 1;
    }
  }

  @Command(description = "Judge the history of an earlier run.")
  int judge(@Parameters(paramLabel = "HISTORY") Path history) throws IOException {
    return Run.judge(history);
  }
}
