package org.seqshard.query.gateway;

import static org.seqshard.cluster.net.Timing.MILLI;

import java.util.Collection;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says in the debug log which call a slow step waited for, and where that call's time went. */
final class SlowSteps {
  private static final Logger LOG = LoggerFactory.getLogger(SlowSteps.class);
  private static final long SLOW_NANOS = 40 * MILLI;

  private SlowSteps() {}

  static void ended(
      RangeWork errand, int made, Call last, Collection<Call> open, long startNanos, long now) {
    if (now - startNanos > SLOW_NANOS && LOG.isDebugEnabled()) {
      LOG.debug(
          "{} took={} ranges={} calls={} patience={} last: {} overdue: {}",
          errand.work().hasScan()
              ? errand.work().getScan().getCandidates()
              : errand.work().getWorkCase(),
          (now - startNanos) / MILLI,
          errand.needs().size(),
          made,
          last.node().network().health().usual().patienceNanos() / MILLI,
          last.describe(startNanos),
          open.stream()
              .filter(Call::overdue)
              .limit(2)
              .map(call -> call.describe(startNanos))
              .collect(Collectors.joining(", ")));
    }
  }
}
