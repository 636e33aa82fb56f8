package org.seqshard.faults.verdict;

import static org.seqshard.faults.verdict.Promise.ONE_VERSION_A_CHANGE;
import static org.seqshard.faults.verdict.Promise.REFUSED_MEANS_UNCHANGED;
import static org.seqshard.faults.verdict.Promise.VERSIONS_NEVER_GO_BACK;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.seqshard.common.ErrorCode;
import org.seqshard.faults.history.Edit;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.History;
import org.seqshard.faults.history.Sample;

/** Versions follow real time on all nodes, and each is the work of exactly one change. */
record VersionRules(History history, Timeline timeline, Sightings sightings) {
  List<Finding> findings() {
    List<Finding> findings = new ArrayList<>();
    checkQueries(findings);
    checkAcknowledgements(findings);
    checkUnclaimedVersions(findings);
    return findings;
  }

  private void checkQueries(List<Finding> findings) {
    for (Event.Asked asked : history.all(Event.Asked.class)) {
      if (asked.version() != null && asked.at() == null) {
        sightings
            .newestBefore(asked.start())
            .filter(seen -> seen.version() > asked.version())
            .ifPresent(
                seen -> findings.add(Finding.of(VERSIONS_NEVER_GO_BACK, "after " + seen, asked)));
      }
    }
  }

  /** An edit can have been made no earlier than its first run that was not plainly refused. */
  private void checkAcknowledgements(List<Finding> findings) {
    Map<String, Long> firstSent = new HashMap<>();
    Map<String, Long> firstInDoubt = new HashMap<>();
    for (Event.Changed change : history.all(Event.Changed.class)) {
      String id = change.edit().id();
      firstSent.putIfAbsent(id, change.start());
      if (change.failure() == null || change.failure().code() == ErrorCode.OUTCOME_UNKNOWN) {
        firstInDoubt.putIfAbsent(id, change.start());
      }
      if (change.version() == null) {
        continue;
      }
      Edit owner = timeline.edits().get(change.version());
      if (owner == null || !owner.id().equals(id)) {
        findings.add(Finding.of(ONE_VERSION_A_CHANGE, "the version is of " + owner, change));
        continue;
      }
      Sightings.Sighting seen = sightings.first(change.version());
      if (seen.time() < firstSent.get(id)) {
        findings.add(Finding.of(VERSIONS_NEVER_GO_BACK, "after " + seen, change));
      } else if (seen.time() < firstInDoubt.get(id)) {
        findings.add(Finding.of(REFUSED_MEANS_UNCHANGED, "a refused run made " + seen, change));
      }
    }
  }

  /** Only a purge may own such a version, and only if it had something to purge. */
  private void checkUnclaimedVersions(List<Finding> findings) {
    List<Event.Purged> purges = history.all(Event.Purged.class);
    boolean purgeable = false;
    for (long version = 1; version <= sightings.newest(); version++) {
      Edit edit = timeline.edits().get(version);
      if (edit != null) {
        purgeable |= leavesSomethingToErase(edit, timeline.at(version - 1));
        continue;
      }
      Sightings.Sighting seen = sightings.first(version);
      if (!purgeable || purges.stream().noneMatch(purge -> purge.start() < seen.time())) {
        findings.add(Finding.of(ONE_VERSION_A_CHANGE, "no change made version " + version, seen));
      }
      purgeable = false;
    }
  }

  /** A retag always drops a tag. A track that is only added replaces nothing. */
  private static boolean leavesSomethingToErase(Edit edit, Map<String, Sample> before) {
    return switch (edit.kind()) {
      case LOAD, REPEAT -> false;
      case REMOVE, REPLACE, RETAG -> true;
      case TRACK ->
          edit.samples().stream()
              .anyMatch(now -> now.tracks().size() == before.get(now.name()).tracks().size());
    };
  }
}
