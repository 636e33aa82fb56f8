package org.seqshard.faults.verdict;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.seqshard.faults.history.Edit;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.History;

/** How long a change may take, counting all its runs, while the cluster should bear the faults. */
record ProgressRules(History history) {
  private static final long LIMIT_MICROS = TimeUnit.SECONDS.toMicros(45);

  /** These name several nodes, but leave all except one of them working at any moment. */
  private static final Set<String> BEARABLE =
      Set.of("ONE_AFTER_ANOTHER", "CUT_ONE_LINK", "LASTING_CUT_LINK");

  List<Finding> findings() {
    List<Finding> findings = new ArrayList<>();
    Map<Edit, Long> firstRuns = new HashMap<>();
    for (Event.Changed run : history.all(Event.Changed.class)) {
      long start = firstRuns.computeIfAbsent(run.edit(), _ -> run.start());
      if (run.end() - start > LIMIT_MICROS && isBearable(start, run.end())) {
        findings.add(Finding.of(Promise.LOADS_MAKE_PROGRESS, "waiting since " + start, run));
      }
      if (run.version() != null) {
        firstRuns.remove(run.edit());
      }
    }
    return findings;
  }

  private boolean isBearable(long start, long end) {
    return history.run().faultsKnown()
        && history.all(Event.Fault.class).stream()
            .filter(fault -> fault.overlaps(start, end))
            .allMatch(fault -> fault.nodes().size() == 1 || BEARABLE.contains(fault.kind()));
  }
}
