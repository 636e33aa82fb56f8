package org.seqshard.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Suggestion;
import org.seqshard.tools.bench.CostCase;
import org.seqshard.tools.bench.Costs;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.synth.Cohort;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "costs",
    description = "Print the CPU time of each kind of census on a loaded synthetic cohort.")
final class BenchCostsCommand implements Callable<Integer> {
  private static final List<CostCase> ALL =
      Stream.concat(CostCase.USUAL.stream(), CostCase.OTHERS.stream()).toList();

  @Option(names = "--all", description = "Also other repeats, and other kinds of question.")
  private boolean all;

  @Option(
      names = "--only",
      paramLabel = "NAME",
      split = ",",
      hideParamSyntax = true,
      description = "Just these rows, with commas, such as alu/gene.")
  private List<String> only = List.of();

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "For each row, after as long a warm-up (${DEFAULT-VALUE}).")
  private int seconds = 5;

  @Option(
      names = "--check",
      paramLabel = "N",
      description = "Samples drawn to check the counts (${DEFAULT-VALUE}).")
  private int checkedSamples = 2;

  @Option(names = "--traffic-seed", paramLabel = "N", description = "Of the motifs (1).")
  private long seed = 1;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Seconds for one question, and to finish a row's round (${DEFAULT-VALUE}).")
  private int limitSeconds = 600;

  @Option(
      names = "--counts",
      paramLabel = "FILE",
      description = "Save the drawn samples' counts for bench check, instead of comparing them.")
  private @Nullable Path countsFile;

  @Mixin private final CohortOptions cohortOptions = new CohortOptions();
  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    SettingsOptions.require("--seconds", seconds, 0, 3600);
    SettingsOptions.require("--check", checkedSamples, 1, 100);
    SettingsOptions.require("--limit", limitSeconds, 1, 86_400);
    List<CostCase> chosen = only.stream().map(BenchCostsCommand::named).toList();
    Cohort cohort = cohortOptions.cohort();
    try (Client client = connection.open()) {
      var costs = new Costs(client, cohort, checkedSamples);
      double idleCores = costs.idleCores(Duration.ofSeconds(seconds));
      System.err.printf(
          "One copy takes %.4f bytes a base. Idle, the nodes keep %.2f cores busy.%n",
          costs.bytesABase(), idleCores);
      System.out.println("census\tasked\thits\tcpu_ms\twait_ms\tfirst_ms\tidle_ms");
      boolean allAnswered = true;
      for (CostCase kind : !chosen.isEmpty() ? chosen : all ? ALL : CostCase.USUAL) {
        allAnswered &= printRow(costs, kind, idleCores);
        if (countsFile != null) {
          costs.counts().write(countsFile);
        }
      }
      boolean allRight =
          countsFile != null || BenchCheckCommand.print(costs.counts().compare(cohort));
      return allAnswered && allRight ? ExitCode.OK : ExitCode.FAILED;
    }
  }

  /** Returns whether its questions were answered. */
  private boolean printRow(Costs costs, CostCase kind, double idleCores) {
    try {
      Costs.Cost cost =
          costs.measure(kind, seed, Duration.ofSeconds(seconds), Duration.ofSeconds(limitSeconds));
      System.out.printf(
          Locale.ROOT,
          "%s\t%d\t%,.0f\t%.2f\t%.2f\t%.0f\t%.2f%n",
          kind.name(),
          cost.asked(),
          cost.hits(),
          cost.cpuMillis(),
          cost.waitMillis(),
          cost.firstMillis(),
          idleCores * cost.seconds() * 1e3);
      return true;
    } catch (SeqshardException e) {
      System.err.println(kind.name() + " failed: " + Terminal.printable(e.getMessage()));
      return false;
    }
  }

  private static CostCase named(String name) {
    List<String> names = ALL.stream().map(CostCase::name).toList();
    if (!names.contains(name)) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "No row is called \"%s\".%s".formatted(name, Suggestion.didYouMean(name, names)));
    }
    return ALL.get(names.indexOf(name));
  }
}
