package org.seqshard.tools.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Merges the logs of generators that ran at the same time. */
public final class RequestLogs {
  private RequestLogs() {}

  /** A report for each rate. */
  public static SortedMap<Integer, Report> merge(
      List<Path> logs, List<Report.Fault> faults, int windowSeconds) throws IOException {
    Map<Integer, Long> firstDue = new HashMap<>();
    read(logs, request -> firstDue.merge(request.rate(), request.dueMicros(), Math::min));
    SortedMap<Integer, Report> reports = new TreeMap<>();
    firstDue.forEach((rate, due) -> reports.put(rate, new Report(due, faults, windowSeconds)));
    read(logs, request -> requireNonNull(reports.get(request.rate())).add(request));
    return reports;
  }

  /** Each line has a Unix time in seconds, and then any words. */
  public static List<Report.Fault> faults(List<Path> files) throws IOException {
    List<Report.Fault> faults = new ArrayList<>();
    Lines.read(
        files,
        "",
        "a list of faults",
        line -> {
          String[] parts = line.strip().split("\\s+", 2);
          faults.add(
              Report.Fault.at(Double.parseDouble(parts[0]), parts.length > 1 ? parts[1] : "fault"));
        });
    return faults;
  }

  private static void read(List<Path> logs, Consumer<Request> requests) throws IOException {
    Lines.read(logs, Request.HEADER, "a bench log", line -> requests.accept(Request.parse(line)));
  }
}
