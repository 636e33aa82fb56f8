package org.seqshard.tools.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.bench.LoadGenerator;
import org.seqshard.tools.bench.Report;
import org.seqshard.tools.bench.Request;
import org.seqshard.tools.bench.Schedule;
import org.seqshard.tools.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    description = "Send censuses to a synthetic cohort at a fixed rate, and check the answers.",
    subcommands = {
      BenchReportCommand.class,
      BenchCheckCommand.class,
      BenchCostsCommand.class,
      BenchPeersCommand.class
    })
final class BenchCommand implements Callable<Integer> {
  @Option(
      names = "--rate",
      paramLabel = "N",
      split = ",",
      hideParamSyntax = true,
      defaultValue = "1000",
      description = "Censuses a second (1000). Several, with commas, are run in turn.")
  private List<Integer> rates = List.of();

  @Option(names = "--seconds", paramLabel = "N", description = "Measured (${DEFAULT-VALUE}).")
  private int seconds = 30;

  @Option(
      names = "--warm-up",
      paramLabel = "N",
      description = "Seconds before that, at each rate (${DEFAULT-VALUE}).")
  private int warmUp = 10;

  @Option(names = "--connections", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int connections = Schedule.USUAL_CONNECTIONS;

  @Option(
      names = "--patience",
      paramLabel = "MS",
      description = "Silence before a node's health is checked (${DEFAULT-VALUE}).")
  private int patienceMillis = Schedule.USUAL_PATIENCE_MILLIS;

  @Option(
      names = "--check",
      paramLabel = "N",
      description = "Samples drawn to check the counts (${DEFAULT-VALUE}).")
  private int checkedSamples = Schedule.USUAL_CHECKED_SAMPLES;

  @Option(
      names = "--traffic-seed",
      paramLabel = "N",
      description = "Repeats an earlier run's censuses (default: new ones).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--share",
      paramLabel = "I/N",
      description = "Be the Ith of N generators, which divide the rate and the connections.")
  private String share = "1/1";

  @Option(
      names = "--start",
      paramLabel = "TIME",
      description = "The Unix time, in seconds, at which the first census is due.")
  private @Nullable Long startSeconds;

  @Option(names = "--log", paramLabel = "FILE", description = "Write a line for each request.")
  private @Nullable Path logFile;

  @Option(
      names = "--counts",
      paramLabel = "FILE",
      description = "Save the drawn samples' counts for bench check, instead of comparing them.")
  private @Nullable Path countsFile;

  @Mixin private final CohortOptions cohortOptions = new CohortOptions();
  @Mixin private final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException {
    Schedule schedule = schedule();
    try (Client client = connection.open();
        var log =
            new PrintWriter(
                logFile == null ? Writer.nullWriter() : Files.newBufferedWriter(logFile));
        var generator = new LoadGenerator(client, cohortOptions.cohort(), schedule)) {
      log.println(Request.HEADER);
      Map<Integer, Report> reports = new LinkedHashMap<>();
      for (int rate : rates) {
        reports.put(rate, new Report(generator.measuredFromMicros(reports.size())));
      }
      System.err.printf(
          "Measuring from Unix time %.3f, with --traffic-seed %d.%n",
          generator.measuredFromMicros(0) / 1e6, seed);
      generator.run(
          request -> {
            requireNonNull(reports.get(request.rate())).add(request);
            log.println(request.line());
          });
      if (log.checkError()) {
        throw new IOException("cannot write " + logFile);
      }
      boolean allAnswered = BenchReportCommand.print(reports, false);
      if (countsFile != null) {
        generator.counts().write(countsFile);
      }
      boolean allRight =
          countsFile != null
              ? generator.sawNothingImpossible()
              : BenchCheckCommand.print(generator.verify());
      return allAnswered && allRight ? ExitCode.OK : ExitCode.FAILED;
    }
  }

  private Schedule schedule() {
    rates.forEach(rate -> SettingsOptions.require("--rate", rate, 1, 1_000_000));
    if (rates.isEmpty() || Set.copyOf(rates).size() < rates.size()) {
      throw new SeqshardException(ErrorCode.BAD_INPUT, "--rate takes different rates.");
    }
    SettingsOptions.require("--seconds", seconds, 1, 86_400);
    SettingsOptions.require("--warm-up", warmUp, 0, 86_400);
    SettingsOptions.require("--connections", connections, 1, 100_000);
    SettingsOptions.require("--patience", patienceMillis, 10, 10_000);
    SettingsOptions.require("--check", checkedSamples, 0, 100);
    return new Schedule(
        rates,
        Duration.ofSeconds(warmUp),
        Duration.ofSeconds(seconds),
        connections,
        Duration.ofMillis(patienceMillis),
        checkedSamples,
        seed,
        share());
  }

  private Schedule.Share share() {
    Matcher parts = Pattern.compile("(\\d{1,6})/(\\d{1,6})").matcher(share);
    if (!parts.matches()) {
      throw new SeqshardException(ErrorCode.BAD_INPUT, "--share takes two numbers, such as 2/4.");
    }
    int generator = Integer.parseInt(parts.group(1));
    int generators = Integer.parseInt(parts.group(2));
    SettingsOptions.require("The number of generators", generators, 1, connections);
    SettingsOptions.require("The generator's number", generator, 1, generators);
    Optional<Long> start = Optional.ofNullable(startSeconds);
    long now = Instant.now().getEpochSecond();
    start.ifPresent(time -> SettingsOptions.require("--start", time, now, now + 86_400));
    return new Schedule.Share(generator - 1, generators, start.map(Instant::ofEpochSecond));
  }
}
