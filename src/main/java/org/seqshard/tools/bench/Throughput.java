package org.seqshard.tools.bench;

import java.util.List;
import java.util.LongSummaryStatistics;
import org.HdrHistogram.Histogram;
import org.seqshard.common.ErrorCode;

/** What became of the requests of one offered rate. */
final class Throughput {
  static final List<String> COLUMNS =
      List.of(
          "offered",
          "answered",
          "refused",
          "failed",
          "unsent",
          "p50_ms",
          "p99_ms",
          "refusal_p99_ms",
          "queued_p99_ms");

  private final Histogram answeredMicros = new Histogram(3);
  private final Histogram refusedMicros = new Histogram(3);
  private final Histogram queuedMicros = new Histogram(3);
  private final LongSummaryStatistics sentMicros = new LongSummaryStatistics();
  private long failed;
  private long unsent;
  private int rate;

  void add(Request request) {
    rate = request.rate();
    queuedMicros.recordValue(request.queuedMicros());
    sentMicros.accept(request.dueMicros() + request.queuedMicros());
    if (request.error().isEmpty()) {
      answeredMicros.recordValue(request.latencyMicros());
    } else if (request.error().equals(ErrorCode.OVERLOADED.name())) {
      refusedMicros.recordValue(request.latencyMicros());
    } else if (request.error().equals(Request.NEVER_SENT)) {
      unsent++;
    } else {
      failed++;
    }
  }

  /** Rates a second, the waits of answers and of refusals, and the wait for a free connection. */
  List<Object> cells() {
    return List.of(
        rate,
        aSecond(answeredMicros.getTotalCount()),
        aSecond(refusedMicros.getTotalCount()),
        aSecond(failed),
        aSecond(unsent),
        millis(answeredMicros, 50),
        millis(answeredMicros, 99),
        millis(refusedMicros, 99),
        millis(queuedMicros, 99));
  }

  /** Generators that fall behind take longer than planned. A few failures are not shown as none. */
  private long aSecond(long requests) {
    double planned = (double) sentMicros.getCount() / rate;
    double taken = (double) (sentMicros.getMax() - sentMicros.getMin()) / 1e6;
    return Math.max(
        Long.signum(requests), Math.round((double) requests / Math.max(planned, taken)));
  }

  private static long millis(Histogram micros, double percentile) {
    return Math.round((double) micros.getValueAtPercentile(percentile) / 1e3);
  }
}
