package org.seqshard.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutionException;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.History;
import org.seqshard.faults.history.Recorder;
import org.seqshard.faults.verdict.Verdict;
import org.seqshard.faults.workload.Target;
import org.seqshard.faults.workload.Workload;
import picocli.CommandLine.Option;

/** The options and steps that all runs share. */
final class Run {
  private static final int KEPT_VERSIONS = 40;

  @Option(names = "--seed", description = "Decides the data and the faults (default: the clock).")
  long seed = System.currentTimeMillis();

  @Option(names = "--seconds", description = "How long faults go on (${DEFAULT-VALUE}).")
  int seconds = 600;

  @Option(names = "--bases", description = "The size of a genome (${DEFAULT-VALUE}).")
  long bases = 200_000;

  @Option(names = "--rough", description = "Use dense variants and repeats, and drawn queries.")
  boolean rough;

  @Option(names = "--repeats", description = "With --rough, add so many censuses of repeats.")
  int repeats;

  @Option(names = "--lulls", description = "Make no change for 25 s in 100, so that cells form.")
  boolean lulls;

  @Option(names = "--dir", required = true, description = "A folder for the history.")
  Path dir = Path.of("");

  /** Returns once the faults are over. */
  interface Faults {
    void happen(Workload workload, Recorder recorder, Duration duration)
        throws IOException, InterruptedException;
  }

  Path record(Target target, boolean faultsKnown, Faults faults)
      throws IOException, InterruptedException, ExecutionException {
    Path file = Files.createDirectories(dir).resolve("history.jsonl");
    var run =
        new Event.Began(Instant.now().toString(), seed, bases, rough, KEPT_VERSIONS, faultsKnown);
    try (var recorder = new Recorder(file);
        var workload = new Workload(target, recorder, run, repeats, dir.resolve("sent"))) {
      recorder.add(run);
      workload.start(lulls);
      System.err.printf("Seed %d. Faults for %d s from now.%n", seed, seconds);
      faults.happen(workload, recorder, Duration.ofSeconds(seconds));
      workload.finish();
      recorder.add(new Event.Ended(recorder.now()));
    }
    return file;
  }

  /** Returns the exit code. */
  static int judge(Path history) throws IOException {
    Verdict verdict = Verdict.on(History.read(history));
    verdict.print(System.out);
    return verdict.findings().isEmpty() ? 0 : 1;
  }
}
