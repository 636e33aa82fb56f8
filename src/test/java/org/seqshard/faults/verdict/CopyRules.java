package org.seqshard.faults.verdict;

import java.util.List;
import java.util.Set;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.History;

/** A load that is acknowledged while a node is dead must have its copies on the others. */
record CopyRules(History history) {
  /** One node dies once, so if it is dead before a load and after it, it was dead throughout. */
  private static final Set<String> ONE_DEATH =
      Set.of("KILL", "TERMINATE", "WIPE", "LOSE_UNTIL_REPAIRED");

  List<Finding> findings() {
    return history.all(Event.Counted.class).stream()
        .filter(count -> !count.thin().isEmpty() && fellInOneDeath(count))
        .map(count -> Finding.of(Promise.TWO_COPIES, "acknowledged with too few", count))
        .toList();
  }

  private boolean fellInOneDeath(Event.Counted count) {
    return history.all(Event.Fault.class).stream()
        .filter(fault -> fault.start() <= count.start() && count.end() <= fault.end())
        .anyMatch(fault -> ONE_DEATH.contains(fault.kind()));
  }
}
