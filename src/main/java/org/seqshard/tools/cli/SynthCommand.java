package org.seqshard.tools.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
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

  /** Bounds the nodes' scratch space where builds are slower than uploads. */
  private static final int BATCHES_AHEAD = 2;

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

  /** Uploads go on without a break, and batches commit in their order. */
  private static void load(Loader loader, List<List<SampleInput>> batches, Progress progress) {
    Deque<CompletableFuture<Void>> commits = new ArrayDeque<>();
    CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      for (List<SampleInput> samples : batches) {
        var watch = Stopwatch.createStarted();
        Loader.Batch batch = loader.batch(samples);
        var begun = new CompletableFuture<Void>();
        Supplier<Duration> upload =
            () -> {
              patiently(() -> batch.upload(() -> begun.complete(null)), progress);
              return watch.elapsed();
            };
        CompletableFuture<Duration> uploaded = CompletableFuture.supplyAsync(upload, threads);
        last =
            last.thenCompose(_ -> uploaded)
                .thenAcceptAsync(
                    took ->
                        patiently(() -> commit(batch, samples, watch, took, progress), progress),
                    threads);
        commits.add(last);
        await(CompletableFuture.anyOf(begun, uploaded.exceptionally(_ -> Duration.ZERO)));
        if (uploaded.isCompletedExceptionally() || last.isCompletedExceptionally()) {
          break;
        }
        if (commits.size() > BATCHES_AHEAD) {
          await(commits.remove());
        }
      }
      await(last);
    } finally {
      threads.shutdownNow();
      threads.close();
    }
  }

  private static void commit(
      Loader.Batch batch,
      List<SampleInput> samples,
      Stopwatch watch,
      Duration upload,
      Progress progress) {
    Outcome outcome = batch.commit(false);
    progress.remark(
        "%s to %s %s %.1f s, %.1f s of it to upload."
            .formatted(
                samples.getFirst().name(),
                samples.getLast().name(),
                outcome.changed() ? "took" : "were loaded before, and took",
                watch.elapsed().toMillis() / 1e3,
                upload.toMillis() / 1e3));
    System.out.println("version " + outcome.version());
  }

  private static void await(CompletableFuture<?> work) {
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
