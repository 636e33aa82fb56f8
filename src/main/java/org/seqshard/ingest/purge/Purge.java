package org.seqshard.ingest.purge;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.LateChanges;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.build.BuildRunner;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.ingest.build.Tries;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.SweepResult;
import org.seqshard.wire.SweepTask;
import org.seqshard.wire.VersionRecord;

/**
 * Takes removed samples off the disks. Their private text lies among shared text in the
 * dictionaries, so every range is built anew from the samples that remain.
 */
public record Purge(Catalog catalog, NodeCalls calls, BuildRunner builds, BuildTurns turns) {
  /** Does only the sweep if nothing has been removed or replaced since the last purge. */
  public PurgeReport run(boolean endPins, int waitSeconds, long sinceIndex) {
    requireInTime(sinceIndex);
    List<Long> ended;
    try (BuildTurns.Turn turn = turns.take()) {
      ended = turn.keepTrying(() -> rebuild(turn, endPins, sinceIndex));
    }
    return report(ended, SweepTask.newBuilder().setWaitSeconds(waitSeconds));
  }

  public PurgeReport verify(int waitSeconds) {
    return report(List.of(), SweepTask.newBuilder().setWaitSeconds(waitSeconds));
  }

  private void requireInTime(long sinceIndex) {
    if (LateChanges.isLateForPurge(catalog.current(), sinceIndex)) {
      throw new Tries.Final(ErrorCode.UNAVAILABLE, LateChanges.REFUSAL);
    }
  }

  /** Returns the versions that it ended. */
  private List<Long> rebuild(BuildTurns.Turn turn, boolean endPins, long sinceIndex) {
    requireInTime(sinceIndex);
    try (StateHold hold = catalog.hold()) {
      CatalogState parent = hold.state();
      parent.requireMigrated();
      if (parent.unpurgedSamples() == 0) {
        return List.of();
      }
      requireNoPins(parent, endPins);
      CommitVersion files = builds.rebuild(turn, parent);
      CatalogState newest = catalog.current();
      requireNoPins(newest, endPins);
      if (newest.head().getUnpurgedSamples() != parent.head().getUnpurgedSamples()) {
        throw new SeqshardException(
            ErrorCode.UNAVAILABLE, "A sample or track was removed during the purge.");
      }
      var commit =
          files.toBuilder().setBuild(turn.id()).setParentVersion(newest.version()).setPurge(true);
      // A pin makes no version, so the parent version does not show one that came after the check.
      long seen = Math.min(sinceIndex, newest.index());
      Tries.commit(catalog, Command.newBuilder().setCommitVersion(commit).setSinceIndex(seen));
      return newest.head().getVersionsList().stream().map(VersionRecord::getVersion).toList();
    }
  }

  private static void requireNoPins(CatalogState state, boolean endPins) {
    if (!endPins && state.head().getPinsCount() > 0) {
      throw new SeqshardException(
          ErrorCode.CONFLICT,
          "A purge ends every earlier version, and these are pinned: %s. Unpin them, or use --end-pins."
              .formatted(state.head().getPinsMap()));
    }
  }

  private PurgeReport report(List<Long> ended, SweepTask.Builder task) {
    CatalogState state;
    // Held any longer, the state would itself keep old files from being deleted.
    try (StateHold hold = catalog.hold()) {
      state = hold.state();
    }
    List<String> problems = new ArrayList<>();
    int unpurged = state.unpurgedSamples();
    if (unpurged > 0) {
      problems.add(
          "Samples removed or replaced, in whole or in part, since the last purge: "
              + unpurged
              + ".");
    }
    SweepTask sweep = task.setIndex(state.index()).build();
    InParallel.sideBySide(List.copyOf(state.nodes().keySet()), node -> sweep(node, sweep))
        .forEach(problem -> problem.ifPresent(problems::add));
    return new PurgeReport(state.version(), ended, problems);
  }

  private Optional<String> sweep(String node, SweepTask task) {
    try {
      SweepResult left = calls.call(node, stub -> stub.sweep(task));
      if (left.getOldFiles() > 0) {
        return Optional.of(
            "%s still has %d old files, which a query or a merge may be reading."
                .formatted(node, left.getOldFiles()));
      }
      return Optional.of(node + " still has records of purged samples in its catalog log.")
          .filter(_ -> left.getOldRecords());
    } catch (SeqshardException e) {
      return Optional.of(node + " could not be checked. " + e.getMessage());
    }
  }
}
