package org.seqshard.tools.cli;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Outcome;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Loader;
import org.seqshard.tools.client.Progress;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortFiles;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "synth",
    description = "Make a synthetic cohort, as files or straight into a cluster.")
final class SynthCommand implements Callable<Integer> {
  private static final int MOST_SAMPLES = 1_000_000;
  private static final int MOST_TRIES = 10;

  static final class Destination {
    @Option(names = "--out", paramLabel = "DIR", description = "Write files and samples.tsv here.")
    @Nullable Path folder;

    @Option(names = "--load", description = "Stream the samples into the cluster.")
    boolean load;
  }

  @ArgGroup(multiplicity = "1")
  private Destination destination = new Destination();

  @Option(names = "--samples", paramLabel = "N", description = "How many (${DEFAULT-VALUE}).")
  private int samples = 16;

  @Option(names = "--first", paramLabel = "N", description = "The first one's number (0).")
  private int first;

  @Option(
      names = "--batch",
      paramLabel = "N",
      description = "Samples in each version of a --load (${DEFAULT-VALUE}).")
  private int batch = 200;

  @Mixin private final CohortOptions cohortOptions = new CohortOptions();
  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    SettingsOptions.require("--samples", samples, 1, MOST_SAMPLES);
    SettingsOptions.require("--first", first, 0, MOST_SAMPLES);
    SettingsOptions.require("--batch", batch, 1, MOST_SAMPLES);
    Cohort cohort = cohortOptions.cohort();
    if (destination.folder != null) {
      System.out.println(CohortFiles.write(cohort, first, first + samples, destination.folder));
      return ExitCode.OK;
    }
    try (Client client = connection.open()) {
      // Knowing many nodes, it outlives those that it was told of.
      Client wide = client.widened();
      for (int from = first; from < first + samples; from += batch) {
        load(wide, cohort.samples(from, Math.min(from + batch, first + samples)));
      }
    }
    return ExitCode.OK;
  }

  /** Notes when a batch's uploads were last done. */
  private static final class Timer implements Progress {
    final Stopwatch whole = Stopwatch.createStarted();
    double uploadSeconds;

    double seconds() {
      return whole.elapsed().toMillis() / 1e3;
    }

    @Override
    public void committing() {
      uploadSeconds = seconds();
    }

    @Override
    public void remark(String text) {
      System.err.println(Terminal.printable(text));
    }
  }

  private static void load(Client client, List<SampleInput> batch) {
    var timer = new Timer();
    Outcome outcome = loadPatiently(client, batch, timer);
    System.err.printf(
        "%s to %s %s %.1f s, %.1f s of it to upload.%n",
        batch.getFirst().name(),
        batch.getLast().name(),
        outcome.changed() ? "took" : "were loaded before, and took",
        timer.seconds(),
        timer.uploadSeconds);
    System.out.println("version " + outcome.version());
  }

  /** A batch is safe to repeat, and nobody watches a sender that runs for an hour. */
  private static Outcome loadPatiently(Client client, List<SampleInput> batch, Timer timer) {
    for (int tried = 1; ; tried++) {
      try {
        return Loader.load(client, batch, false, timer);
      } catch (SeqshardException e) {
        if (e.code().httpStatus() < 500 || tried == MOST_TRIES) {
          throw e;
        }
        timer.remark("Trying the batch again. " + e.getMessage());
      }
    }
  }
}
