package org.seqshard.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.seqshard.tools.cli.local.ClusterFolder;
import org.seqshard.tools.cli.local.LocalCluster;
import org.seqshard.tools.cli.local.Ports;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.tools.synth.Motifs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description = "Start a local cluster, load a small synthetic cohort and run a census.")
final class DemoCommand implements Callable<Integer> {
  private static final int NODES = 3;
  private static final int SAMPLES = 40;
  private static final long BASES = 1_000_000;
  private static final long SEED = 1;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The cluster's folder (default: demo, in SEQSHARD_HOME).")
  private Path dir = ClusterFolder.home().resolve("demo");

  @Option(names = "--port", paramLabel = "P", description = "The first port (default: a free one).")
  private @Nullable Integer port;

  @Override
  public Integer call() throws IOException {
    var folder = new ClusterFolder(dir);
    System.out.printf("Starting %d nodes in %s%n", NODES, folder.path());
    try (var cluster = new LocalCluster(folder)) {
      Integer first =
          port == null && !folder.exists() ? Integer.valueOf(Ports.freeBlock(4 * NODES)) : port;
      cluster.up(NODES, first, List.of(), false);
    }
    UpCommand.announce(folder, NODES);

    var cohort = new Cohort(CohortSpec.related(SEED, BASES));
    try (var client = new Client(folder.urls(), folder.token())) {
      System.out.printf("%nLoading %d synthetic genomes of %,d bases%n", SAMPLES, BASES);
      LoadCommand.load(client, cohort.samples(0, SAMPLES), false);
      String census =
          census(new Motifs(cohort, SAMPLES).singleCopyIn("promoter", new SplittableRandom(SEED)));
      System.out.println("\n" + census);
      QueryCommand.print(client, Client.queryCall(census).with("format", Terminal.usualFormat()));
    }
    System.out.printf(
        """

        The cluster is still running. Next:
          ./seqshard query    opens an SQL shell
          %s    is the web console; it asks for the token
          ./seqshard down    stops the cluster
        """,
        folder.urls().getFirst());
    return ExitCode.OK;
  }

  static String census(String motif) {
    return """
          SELECT sample, count(*) AS hits
          FROM matches
          WHERE motif = '%s' AND mismatches <= 2
            AND inside(locus, 'promoter')
            AND tagged(sample, 'lung', 'treated')
          GROUP BY sample ORDER BY sample
          """
        .formatted(motif);
  }
}
