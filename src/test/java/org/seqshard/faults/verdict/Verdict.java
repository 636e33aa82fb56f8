package org.seqshard.faults.verdict;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.History;

/** A history, and the promises that it breaks. */
public record Verdict(History history, List<Finding> findings) {
  private static final int FINDINGS_SHOWN = 5;

  public static Verdict on(History history) throws IOException {
    var timeline = new Timeline(history);
    var sightings = new Sightings(history);
    List<Finding> findings = new ArrayList<>();
    findings.addAll(new AnswerRules(history, timeline).findings());
    findings.addAll(new VersionRules(history, timeline, sightings).findings());
    List<Event.Fault> faults = history.all(Event.Fault.class);
    findings.addAll(new FailureRules(history, faults, timeline, sightings).findings());
    findings.addAll(new RangeRules(history, faults).findings());
    findings.addAll(new DelayRules(history, faults).findings());
    findings.addAll(new CopyRules(history).findings());
    findings.addAll(new ProgressRules(history).findings());
    return new Verdict(history, findings);
  }

  public void print(PrintStream out) {
    out.println(history.run());
    out.println("faults   " + tally(Event.Fault.class, Event.Fault::kind));
    out.println("queries  " + tally(Event.Asked.class, Verdict::outcome));
    out.println(
        "changes  "
            + tally(
                Event.Changed.class,
                e ->
                    e.failure() == null ? e.edit().kind().name() : "failed " + e.failure().kind()));
    out.println(
        "purges   "
            + tally(Event.Purged.class, e -> e.failure() == null ? "done" : e.failure().kind()));
    out.println(
        "revoked  "
            + tally(Event.Revoked.class, e -> e.failure() == null ? "served" : e.failure().kind()));
    out.println("counts   " + history.all(Event.Counted.class).size());
    out.println("outages  " + history.all(Event.Outage.class).size());
    out.println("exports  " + history.all(Event.Exported.class).size());
    for (Promise promise : Promise.values()) {
      List<Finding> broken = findings.stream().filter(f -> f.promise() == promise).toList();
      out.println(
          broken.isEmpty() ? "kept     " + promise : "BROKEN   " + promise + ": " + broken.size());
      broken.stream().limit(FINDINGS_SHOWN).forEach(f -> out.println("  " + f.evidence()));
    }
  }

  private static String outcome(Event.Asked asked) {
    if (asked.failure() == null) {
      return asked.at() == null ? "compared" : "compared at an earlier version";
    }
    return asked.version() == null ? asked.failure().kind() : "cut";
  }

  private <T extends Event> Map<String, Long> tally(Class<T> type, Function<T, String> kind) {
    return history.all(type).stream().collect(groupingBy(kind, TreeMap::new, counting()));
  }
}
