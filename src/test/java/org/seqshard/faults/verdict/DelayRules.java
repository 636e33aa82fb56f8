package org.seqshard.faults.verdict;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.seqshard.faults.history.Asker;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.History;

/** How long a light query may take, once no fault explains its wait. */
record DelayRules(History history, List<Event.Fault> faults) {
  /** The 10 s that it may wait for a place, and the 5 s for a silent replica. */
  private static final long LIMIT_MICROS = TimeUnit.SECONDS.toMicros(15);

  List<Finding> findings() {
    return history.all(Event.Asked.class).stream()
        .filter(asked -> history.run().faultsKnown() && asked.asker() == Asker.PROMPT)
        .filter(asked -> asked.end() - excusedUntil(asked) > LIMIT_MICROS)
        .map(
            asked ->
                Finding.of(Promise.ANSWERS_IN_TIME, "late since " + excusedUntil(asked), asked))
        .toList();
  }

  private long excusedUntil(Event.Asked asked) {
    return faults.stream()
        .filter(fault -> fault.overlaps(asked.start(), asked.end()))
        .filter(fault -> fault.nodes().size() > 1 || FailureRules.disables(fault, asked.node()))
        .mapToLong(Event.Fault::end)
        .max()
        .orElse(asked.start());
  }
}
