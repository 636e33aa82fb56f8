package org.seqshard.tools.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Suggestion;
import org.seqshard.tools.bench.CostCase;
import org.seqshard.tools.bench.Costs;
import org.seqshard.tools.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "costs",
    description = "Print the CPU time of each kind of census on a loaded synthetic cohort.")
final class BenchCostsCommand implements Callable<Integer> {
  private static final List<CostCase> ALL =
      Stream.concat(CostCase.USUAL.stream(), CostCase.OTHERS.stream()).toList();

  @Option(names = "--all", description = "Also other repeats, a listing and single-copy motifs.")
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

  @Mixin private final CohortOptions cohortOptions = new CohortOptions();
  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    SettingsOptions.require("--seconds", seconds, 0, 3600);
    SettingsOptions.require("--check", checkedSamples, 1, 100);
    List<CostCase> chosen = only.stream().map(BenchCostsCommand::named).toList();
    List<List<?>> rows = new ArrayList<>();
    try (Client client = connection.open()) {
      var costs = new Costs(client, cohortOptions.cohort(), checkedSamples);
      for (CostCase kind : !chosen.isEmpty() ? chosen : all ? ALL : CostCase.USUAL) {
        Costs.Cost cost = costs.measure(kind, seed, Duration.ofSeconds(seconds));
        rows.add(
            List.of(
                kind.name(),
                cost.censuses(),
                "%,.0f".formatted(cost.hits()),
                "%.2f".formatted(cost.cpuMillis()),
                "%.2f".formatted(cost.waitMillis())));
      }
      Terminal.table(List.of("census", "asked", "hits", "cpu_ms", "wait_ms"), rows);
      System.err.printf(
          "One copy takes %.4f bytes a base. Every answer was right for %d drawn samples.%n",
          costs.bytesABase(), checkedSamples);
    }
    return ExitCode.OK;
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
