package org.seqshard.tools.bench;

import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** Merges the logs of generators that ran at the same time. */
public final class RequestLogs {
  private RequestLogs() {}

  /** A report for each rate. */
  public static SortedMap<Integer, Report> merge(List<Path> logs, List<Long> faultMicros)
      throws IOException {
    Map<Integer, Long> firstDue = new HashMap<>();
    read(logs, request -> firstDue.merge(request.rate(), request.dueMicros(), Math::min));
    SortedMap<Integer, Report> reports = new TreeMap<>();
    firstDue.forEach((rate, due) -> reports.put(rate, new Report(due, faultMicros)));
    read(logs, request -> requireNonNull(reports.get(request.rate())).add(request));
    return reports;
  }

  private static void read(List<Path> logs, Consumer<Request> requests) throws IOException {
    for (Path log : logs) {
      long number = 0;
      try (BufferedReader lines = Files.newBufferedReader(log)) {
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
          number++;
          if (!line.equals(Request.HEADER)) {
            requests.accept(Request.parse(line));
          }
        }
      } catch (IllegalArgumentException bad) {
        throw new SeqshardException(
            ErrorCode.BAD_INPUT, log + ":" + number + ": this is not a line of a bench log.", bad);
      }
    }
  }
}
