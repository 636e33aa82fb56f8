package org.seqshard.tools.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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
    List<SampleInput> all = cohort.samples(first, first + samples);
    try (Client client = connection.open();
        var progress = new ProgressDisplay("Loading", Loader.bytes(all));
        var loader = LoadCommand.loader(client, samples, progress)) {
      load(loader, Lists.partition(all, batch), progress);
    }
    return ExitCode.OK;
  }

  /** Each batch is uploaded while the one before it is built. */
  private static void load(Loader loader, List<List<SampleInput>> batches, Progress progress) {
    CompletableFuture<Void> building = CompletableFuture.completedFuture(null);
    for (List<SampleInput> samples : batches) {
      var watch = Stopwatch.createStarted();
      Loader.Batch batch = loader.batch(samples);
      double uploadSeconds;
      try {
        patiently(batch::upload, progress);
        uploadSeconds = watch.elapsed().toMillis() / 1e3;
      } finally {
        await(building);
      }
      Runnable commit =
          () -> {
            Outcome outcome = batch.commit(false);
            progress.remark(
                "%s to %s %s %.1f s, %.1f s of it to upload."
                    .formatted(
                        samples.getFirst().name(),
                        samples.getLast().name(),
                        outcome.changed() ? "took" : "were loaded before, and took",
                        watch.elapsed().toMillis() / 1e3,
                        uploadSeconds));
            System.out.println("version " + outcome.version());
          };
      building =
          CompletableFuture.runAsync(() -> patiently(commit, progress), Thread::startVirtualThread);
    }
    await(building);
  }

  private static void await(CompletableFuture<Void> work) {
    try {
      work.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  /** A batch is safe to repeat, and nobody watches a sender that runs for an hour. */
  private static void patiently(Runnable step, Progress progress) {
    for (int tried = 1; ; tried++) {
      try {
        step.run();
        return;
      } catch (SeqshardException e) {
        if (e.code().httpStatus() < 500 || tried == MOST_TRIES) {
          throw e;
        }
        progress.remark("Trying the batch again. " + e.getMessage());
      }
    }
  }
}
