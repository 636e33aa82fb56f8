package org.seqshard.tools.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.seqshard.common.Disk;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.bench.peers.Comparison;
import org.seqshard.tools.bench.peers.Comparison.Plan;
import org.seqshard.tools.bench.peers.Figure;
import org.seqshard.tools.bench.peers.MeteredCluster;
import org.seqshard.tools.bench.peers.Race;
import org.seqshard.tools.bench.peers.Shell;
import org.seqshard.tools.cli.local.ClusterFolder;
import org.seqshard.tools.cli.local.LocalCluster;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "peers",
    description = "Start a cluster, run it beside bowtie and bedtools, and print each ratio.",
    footer = "%nThe full size is: --size 50M --peer-samples 64 --samples 1064 --seconds 15")
final class BenchPeersCommand implements Callable<Integer> {
  private static final int UNRELATED_SAMPLES = 4;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "RACE",
      description = "Some of motifs, census, repeats, join, load, traffic and size.")
  private Set<Race> races = EnumSet.allOf(Race.class);

  @Option(
      names = "--peer-samples",
      paramLabel = "N",
      description = "Samples that both sides search (${DEFAULT-VALUE}).")
  private int peerSamples = 16;

  @Option(
      names = "--bowtie-samples",
      paramLabel = "N",
      description = "Run bowtie on only the first N of those, and check only their hits.")
  private int bowtieSamples = Integer.MAX_VALUE;

  @Option(
      names = "--samples",
      paramLabel = "N",
      description = "Samples in all, for loading, traffic and size (${DEFAULT-VALUE}).")
  private int samples = 216;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Each query's warm-up, and then its measurement (${DEFAULT-VALUE}).")
  private int seconds = 3;

  @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int nodes = 3;

  @Option(names = "--port", paramLabel = "P", description = "The first (${DEFAULT-VALUE}).")
  private int port = 7600;

  @Option(names = "--dir", paramLabel = "DIR", description = "Where to make a temporary folder.")
  private Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Mixin private final CohortOptions cohortOptions = new CohortOptions();
  @Mixin private final SettingsOptions settings = new SettingsOptions();

  private final List<List<Object>> rows = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    SettingsOptions.require("--peer-samples", peerSamples, 1, 1000);
    SettingsOptions.require("--samples", samples, peerSamples + 1, 100_000);
    SettingsOptions.require("--seconds", seconds, 1, 3600);
    SettingsOptions.require("--nodes", nodes, settings.settings().getMinCopies(), 100);
    SettingsOptions.require("--bowtie-samples", bowtieSamples, 1, Integer.MAX_VALUE);
    Cohort cohort = cohortOptions.cohort();
    compare(cohort, plan(races, peerSamples, samples));
    CohortSpec spec = cohort.spec();
    if (races.contains(Race.SIZE) && !spec.unrelated()) {
      var unrelated =
          new CohortSpec(spec.seed(), spec.bases(), spec.chromosomes(), spec.fragmented(), true);
      compare(new Cohort(unrelated), plan(Set.of(Race.SIZE), UNRELATED_SAMPLES, UNRELATED_SAMPLES));
    }
    Terminal.table(Figure.COLUMNS, rows);
    return ExitCode.OK;
  }

  private Plan plan(Set<Race> some, int shared, int all) {
    return new Plan(
        some, shared, Math.min(bowtieSamples, shared), all, Duration.ofSeconds(seconds));
  }

  private void compare(Cohort cohort, Plan plan) throws IOException {
    Path scratch = Files.createTempDirectory(parent, "seqshard-peers");
    var folder = new ClusterFolder(Files.createDirectory(scratch.resolve("cluster")));
    try (var cluster = new LocalCluster(folder)) {
      // The nodes would outlive an interrupted run.
      var onInterrupt = new Thread(() -> remove(cluster, folder, scratch));
      Runtime.getRuntime().addShutdownHook(onInterrupt);
      try {
        if (!new Shell(scratch).hasTools()) {
          throw new SeqshardException(
              ErrorCode.BAD_INPUT, "Install bowtie (1) and bedtools first.");
        }
        System.err.printf("Indexing %d samples.%n", plan.peerSamples());
        cluster.up(nodes, port, settings.arguments(), false);
        try (var client = new Client(folder.urls(), folder.token())) {
          var metered = new MeteredCluster(client, cluster.processes());
          new Comparison(metered, cohort, plan, scratch.resolve("files"), this::note).run();
        }
      } finally {
        Runtime.getRuntime().removeShutdownHook(onInterrupt);
        remove(cluster, folder, scratch);
      }
    }
  }

  private void note(Figure figure) {
    rows.add(figure.cells());
    System.err.println(figure.cells());
  }

  private static void remove(LocalCluster cluster, ClusterFolder folder, Path scratch) {
    try {
      if (folder.exists()) {
        cluster.down();
      }
      Disk.delete(scratch);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
