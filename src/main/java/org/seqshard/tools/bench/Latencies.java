package org.seqshard.tools.bench;

import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The waits of a group of requests. A failed one counts as infinitely slow. */
final class Latencies {
  static final List<String> COLUMNS =
      List.of("queries", "failed", "retried", "with_hits", "p50_ms", "p99_ms", "max_ms", "version");

  private final Histogram answeredMicros = new Histogram(3);
  private long failed;
  private long retried;
  private long withHits;
  private long newestVersion;

  void add(Request request) {
    if (request.error().isEmpty()) {
      answeredMicros.recordValue(request.latencyMicros());
    } else {
      failed++;
    }
    retried += request.tries() > 1 ? 1 : 0;
    withHits += request.rows() > 0 ? 1 : 0;
    newestVersion = Math.max(newestVersion, request.version());
  }

  long requests() {
    return answeredMicros.getTotalCount() + failed;
  }

  /** By nearest rank. */
  double millisAt(double percentile) {
    double rank = Math.ceil(requests() * percentile / 100);
    long answered = answeredMicros.getTotalCount();
    return rank > answered
        ? Double.POSITIVE_INFINITY
        : answeredMicros.getValueAtPercentile(100 * (rank - 0.5) / answered) / 1e3;
  }

  List<Object> cells() {
    return List.of(
        requests(), failed, retried, withHits, shown(50), shown(99), shown(100), newestVersion);
  }

  private String shown(double percentile) {
    double millis = millisAt(percentile);
    return Double.isInfinite(millis) ? "inf" : String.format(Locale.ROOT, "%.2f", millis);
  }
}
