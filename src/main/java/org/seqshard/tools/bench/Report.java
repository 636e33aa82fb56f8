package org.seqshard.tools.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Sums up requests by class, by window of time, and over the 10 s after each fault. */
public final class Report {
  public static final List<String> COLUMNS =
      Stream.concat(Stream.of("group"), Latencies.COLUMNS.stream()).toList();

  public static final List<String> RATE_COLUMNS = Throughput.COLUMNS;
  public static final int USUAL_WINDOW_SECONDS = 10;

  private static final long SECONDS_AFTER_FAULT = 10;
  private static final long MICROS = 1_000_000;

  private final long startMicros;
  private final long windowSeconds;
  private final Throughput throughput = new Throughput();
  private final Latencies afterAnyFault = new Latencies();
  private final Latencies all = new Latencies();
  private final Latencies betweenFaults = new Latencies();
  private final Map<String, Latencies> byClass = new TreeMap<>();
  private final Map<Long, Latencies> byWindow = new TreeMap<>();
  private final Map<Fault, Latencies> afterFault =
      new TreeMap<>(Comparator.comparingLong(Fault::micros).thenComparing(Fault::name));
  private final Map<String, Long> errors = new TreeMap<>();

  /** The time is counted from 1970. */
  public record Fault(long micros, String name) {
    public static Fault at(double seconds, String name) {
      return new Fault(Math.round(seconds * 1e6), name);
    }
  }

  /** The start is counted from 1970. */
  public Report(long startMicros) {
    this(startMicros, List.of(), USUAL_WINDOW_SECONDS);
  }

  /** With no rows for windows if they last 0 s. */
  Report(long startMicros, List<Fault> faults, int windowSeconds) {
    this.startMicros = startMicros;
    this.windowSeconds = windowSeconds;
    faults.forEach(fault -> afterFault.put(fault, new Latencies()));
  }

  /** Thread-safe. */
  public synchronized void add(Request request) {
    all.add(request);
    byClass.computeIfAbsent(request.label(), _ -> new Latencies()).add(request);
    throughput.add(request);
    if (windowSeconds > 0) {
      long window = Math.floorDiv(request.dueMicros() - startMicros, windowSeconds * MICROS);
      byWindow.computeIfAbsent(window, _ -> new Latencies()).add(request);
    }
    boolean calm = true;
    for (var fault : afterFault.entrySet()) {
      // A request that was under way when the fault struck suffers from it too.
      long since = request.dueMicros() - fault.getKey().micros;
      if (since + request.latencyMicros() >= 0 && since < SECONDS_AFTER_FAULT * MICROS) {
        fault.getValue().add(request);
        calm = false;
      }
    }
    (calm ? betweenFaults : afterAnyFault).add(request);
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

  public synchronized List<Object> rateRow() {
    return throughput.cells();
  }

  public synchronized List<List<Object>> rows() {
    List<List<Object>> rows = new ArrayList<>();
    byWindow.forEach(
        (n, group) ->
            rows.add(row("%d-%d s".formatted(n * windowSeconds, (n + 1) * windowSeconds), group)));
    byClass.forEach((label, group) -> rows.add(row(label, group)));
    afterFault.forEach(
        (fault, group) -> {
          if (group.requests() > 0) {
            long second = (fault.micros - startMicros) / MICROS;
            rows.add(row("after %s at %d s".formatted(fault.name, second), group));
          }
        });
    if (afterAnyFault.requests() > 0) {
      rows.add(row("after any fault", afterAnyFault));
      rows.add(row("between faults", betweenFaults));
    }
    rows.add(row("all", all));
    return rows;
  }

  private static List<Object> row(String name, Latencies group) {
    return Stream.concat(Stream.of(name), group.cells().stream()).toList();
  }
}
