package org.seqshard.faults.verdict;

import static org.seqshard.faults.verdict.Promise.FAILURES_ARE_NAMED;
import static org.seqshard.faults.verdict.Promise.ONE_FAULT_IS_HIDDEN;
import static org.seqshard.faults.verdict.Promise.RECOVERY;
import static org.seqshard.faults.verdict.Promise.REVOKED_TOKENS_STAY_OUT;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.seqshard.common.ErrorCode;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.Failure;
import org.seqshard.faults.history.History;

/** Which calls may fail, and in what words. */
record FailureRules(
    History history, List<Event.Fault> faults, Timeline timeline, Sightings sightings) {
  /** After these the node that was struck must answer like any other. */
  private static final Set<String> BORNE = Set.of("DAMAGE_FILES", "FLIP_BITS", "FLOOD");

  /** Whether the fault may rightly fail or hold up any query to this node. */
  static boolean disables(Event.Fault fault, int node) {
    return !BORNE.contains(fault.kind()) && fault.nodes().contains(node);
  }

  List<Finding> findings() {
    List<Finding> findings = new ArrayList<>();
    for (Event event : history.events()) {
      Optional<Finding> finding =
          switch (event) {
            case Event.Asked e when e.failure() != null -> ofQuery(e, e.failure());
            case Event.Changed e when e.failure() != null ->
                ofChange(e, e.failure(), during(e.start(), e.end()));
            case Event.Purged e when e.failure() != null ->
                ofChange(e, e.failure(), during(e.start(), e.end()));
            case Event.Revoked e when e.failure() == null ->
                found(REVOKED_TOKENS_STAY_OUT, "during " + during(e.start(), e.end()), e);
            case Event.Inspected e when !e.problems().isEmpty() ->
                found(RECOVERY, "no recovery in time", e);
            default -> Optional.empty();
          };
      finding.ifPresent(findings::add);
    }
    if (history.all(Event.Ended.class).isEmpty()) {
      findings.add(new Finding(RECOVERY, "the run did not reach its end"));
    }
    return findings;
  }

  private Optional<Finding> ofQuery(Event.Asked asked, Failure failure) {
    if (failure.code() == ErrorCode.UNKNOWN_NAME && mayHaveEnded(asked)) {
      return Optional.empty();
    }
    if (asked.healed()) {
      return found(RECOVERY, "a failure after the faults", asked);
    }
    List<Event.Fault> active = during(asked.start(), asked.end());
    boolean nodeSound =
        history.run().faultsKnown()
            && active.stream().noneMatch(fault -> disables(fault, asked.node()));
    boolean named =
        switch (failure.code()) {
          case RANGES_UNAVAILABLE -> !failure.missingRanges().isEmpty();
          case NO_QUORUM -> true;
          // A transfer that has begun can only be cut.
          case UNAVAILABLE -> !nodeSound || asked.version() != null;
          default -> false;
        };
    if (!named) {
      return found(FAILURES_ARE_NAMED, "during " + active, asked);
    }
    return nodeSound && oneNodeAtATime(active)
        ? found(ONE_FAULT_IS_HIDDEN, "during " + active, asked)
        : Optional.empty();
  }

  private Optional<Finding> ofChange(Event change, Failure failure, List<Event.Fault> active) {
    if (failure.code().httpStatus() != 503) {
      return found(FAILURES_ARE_NAMED, "during " + active, change);
    }
    return history.run().faultsKnown() && oneNodeAtATime(active)
        ? found(ONE_FAULT_IS_HIDDEN, "during " + active, change)
        : Optional.empty();
  }

  /** A version shows a little after it commits, so the next few may have existed unseen. */
  private boolean mayHaveEnded(Event.Asked asked) {
    if (asked.at() == null) {
      return false;
    }
    long newest =
        Math.min(
            sightings.newest(),
            sightings.newestBefore(asked.end()).map(Sightings.Sighting::version).orElse(0L) + 3);
    return newest - asked.at() >= history.run().keptVersions()
        || LongStream.rangeClosed(asked.at() + 1, newest)
            .anyMatch(version -> !timeline.edits().containsKey(version));
  }

  private List<Event.Fault> during(long start, long end) {
    return faults.stream().filter(fault -> fault.overlaps(start, end)).toList();
  }

  /** Faults never overlap each other. */
  private static boolean oneNodeAtATime(List<Event.Fault> active) {
    return active.stream().allMatch(fault -> fault.nodes().size() == 1);
  }

  private static Optional<Finding> found(Promise promise, String what, Event event) {
    return Optional.of(Finding.of(promise, what, event));
  }
}
