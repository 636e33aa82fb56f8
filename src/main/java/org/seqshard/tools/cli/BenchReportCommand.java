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

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description = "The same from a file, with a time and then a fault's name on each line.")
  private List<Path> faultFiles = List.of();

  @Option(
      names = "--window",
      paramLabel = "N",
      description = "Seconds in each row over time, or 0 for no such rows (${DEFAULT-VALUE}).")
  private int windowSeconds = Report.USUAL_WINDOW_SECONDS;

  @Option(names = "--rates", description = "Print only a row for each offered rate.")
  private boolean onlyRates;

  @Override
  public Integer call() throws IOException {
    SettingsOptions.require("--window", windowSeconds, 0, 86_400);
    List<Report.Fault> all = RequestLogs.faults(faultFiles);
    faults.forEach(seconds -> all.add(Report.Fault.at(seconds, "fault")));
    var reports = RequestLogs.merge(logs, all, windowSeconds);
    return print(reports, onlyRates) ? ExitCode.OK : ExitCode.FAILED;
  }

  /** Prints a table for each rate and one of all rates. Returns whether all was answered. */
  static boolean print(Map<Integer, Report> reports, boolean onlyRates) throws IOException {
    if (!onlyRates) {
      for (var step : reports.entrySet()) {
        if (reports.size() > 1) {
          System.out.printf("%d a second%n", step.getKey());
        }
        Terminal.table(Report.COLUMNS, step.getValue().rows());
        step.getValue()
            .errors()
            .forEach((error, count) -> System.err.println(count + " failed: " + error));
        if (reports.size() > 1) {
          System.out.println();
        }
      }
    }
    if (onlyRates || reports.size() > 1) {
      Terminal.table(Report.RATE_COLUMNS, reports.values().stream().map(Report::rateRow).toList());
    }
    return reports.values().stream().allMatch(report -> report.errors().isEmpty());
  }
}
