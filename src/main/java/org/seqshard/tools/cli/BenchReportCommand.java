package org.seqshard.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.seqshard.tools.bench.Report;
import org.seqshard.tools.bench.RequestLogs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "report", description = "Merge the logs of one or more generators.")
final class BenchReportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "LOG", arity = "1..*", description = "Written by bench --log.")
  private List<Path> logs = List.of();

  @Option(
      names = "--fault",
      paramLabel = "TIME",
      split = ",",
      description = "Also report the 10 s after each of these Unix times, in seconds.")
  private List<Double> faults = List.of();

  @Override
  public Integer call() throws IOException {
    List<Long> faultMicros = faults.stream().map(seconds -> Math.round(seconds * 1e6)).toList();
    return print(RequestLogs.merge(logs, faultMicros)) ? ExitCode.OK : ExitCode.FAILED;
  }

  /** Prints a table for each rate, and returns whether every request was answered. */
  static boolean print(Map<Integer, Report> reports) throws IOException {
    for (var step : reports.entrySet()) {
      if (reports.size() > 1) {
        System.out.printf("%n%d a second%n", step.getKey());
      }
      Terminal.table(Report.COLUMNS, step.getValue().rows());
      step.getValue()
          .errors()
          .forEach((error, count) -> System.err.println(count + " failed: " + error));
    }
    return reports.values().stream().allMatch(report -> report.errors().isEmpty());
  }
}
