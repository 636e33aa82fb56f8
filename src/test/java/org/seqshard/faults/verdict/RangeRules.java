package org.seqshard.faults.verdict;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.Failure;
import org.seqshard.faults.history.History;

/** Which ranges an error may name, and which it must. */
record RangeRules(History history, List<Event.Fault> faults) {
  List<Finding> findings() {
    List<Finding> findings = new ArrayList<>();
    for (Event.Asked asked : history.all(Event.Asked.class)) {
      if (history.run().faultsKnown() && namesARangeInReach(asked)) {
        findings.add(Finding.of(Promise.NAMED_RANGES_ARE_LOST, "a replica was sound", asked));
      }
    }
    for (Event.Outage outage : history.all(Event.Outage.class)) {
      Failure failure = outage.failure();
      if (!outage.lost().equals(failure == null ? Set.of() : failure.missingRanges().keySet())) {
        findings.add(Finding.of(Promise.NAMED_RANGES_ARE_LOST, "not the lost ones", outage));
      }
    }
    return findings;
  }

  /** A node that is faulty itself may have reached no other. */
  private boolean namesARangeInReach(Event.Asked asked) {
    Failure failure = asked.failure();
    if (failure == null) {
      return false;
    }
    var active = faults.stream().filter(f -> f.overlaps(asked.start(), asked.end())).toList();
    Set<String> faulty =
        active.stream().flatMap(f -> f.names().stream()).collect(Collectors.toSet());
    return active.stream().noneMatch(fault -> FailureRules.disables(fault, asked.node()))
        && !failure.missingRanges().values().stream().allMatch(faulty::containsAll);
  }
}
