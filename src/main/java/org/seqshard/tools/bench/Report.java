package org.seqshard.tools.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Sums up requests by class, by 10 s window, and over the 10 s after each fault. */
public final class Report {
  public static final List<String> COLUMNS =
      Stream.concat(Stream.of("group"), Latencies.COLUMNS.stream()).toList();

  private static final long WINDOW_SECONDS = 10;
  private static final long MICROS = 1_000_000;

  private final long startMicros;
  private final Latencies all = new Latencies();
  private final Latencies betweenFaults = new Latencies();
  private final Map<String, Latencies> byClass = new TreeMap<>();
  private final Map<Long, Latencies> byWindow = new TreeMap<>();
  private final Map<Long, Latencies> afterFault = new TreeMap<>();
  private final Map<String, Long> errors = new TreeMap<>();

  /** Both times are counted from 1970. */
  public Report(long startMicros, List<Long> faultMicros) {
    this.startMicros = startMicros;
    faultMicros.forEach(time -> afterFault.put(time, new Latencies()));
  }

  /** Thread-safe. */
  public synchronized void add(Request request) {
    all.add(request);
    byClass.computeIfAbsent(request.label(), _ -> new Latencies()).add(request);
    long window = Math.floorDiv(request.dueMicros() - startMicros, WINDOW_SECONDS * MICROS);
    byWindow.computeIfAbsent(window, _ -> new Latencies()).add(request);
    boolean calm = true;
    for (var fault : afterFault.entrySet()) {
      // A request that was under way when the fault struck suffers from it too.
      long since = request.dueMicros() - fault.getKey();
      if (since + request.latencyMicros() >= 0 && since < WINDOW_SECONDS * MICROS) {
        fault.getValue().add(request);
        calm = false;
      }
    }
    if (calm) {
      betweenFaults.add(request);
    }
    if (!request.error().isEmpty()) {
      errors.merge(request.error(), 1L, Long::sum);
    }
  }

  /** The number of failed requests for each cause. */
  public synchronized Map<String, Long> errors() {
    return new TreeMap<>(errors);
  }

  public synchronized long requests() {
    return all.requests();
  }

  public synchronized List<List<Object>> rows() {
    List<List<Object>> rows = new ArrayList<>();
    byWindow.forEach(
        (n, group) ->
            rows.add(
                row("%d-%d s".formatted(n * WINDOW_SECONDS, (n + 1) * WINDOW_SECONDS), group)));
    byClass.forEach((label, group) -> rows.add(row(label, group)));
    afterFault.forEach(
        (time, group) ->
            rows.add(row("after fault at %d s".formatted((time - startMicros) / MICROS), group)));
    if (!afterFault.isEmpty()) {
      rows.add(row("between faults", betweenFaults));
    }
    rows.add(row("all", all));
    return rows;
  }

  private static List<Object> row(String name, Latencies group) {
    return Stream.concat(Stream.of(name), group.cells().stream()).toList();
  }
}
