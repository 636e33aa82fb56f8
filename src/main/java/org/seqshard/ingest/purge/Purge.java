package org.seqshard.ingest.purge;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.LateChanges;
import org.seqshard.cluster.catalog.OpenChange;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.build.BuildRunner;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.ingest.build.Tries;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.wire.ChangeOutcome;
import org.seqshard.wire.Command;
import org.seqshard.wire.ConfirmChange;
import org.seqshard.wire.PurgeBasis;
import org.seqshard.wire.SweepResult;
import org.seqshard.wire.SweepTask;

/**
 * Takes removed samples off the disks. Their private text lies among shared text in the
 * dictionaries, so every range is built anew from the samples that remain.
 */
public record Purge(Catalog catalog, NodeCalls calls, BuildRunner builds, BuildTurns turns) {
  /**
   * Erases what was removed or replaced before this call, and does only the sweep if nothing was.
   *
   * @param spareLater whether to go on if samples or tracks are removed meanwhile, and to leave
   *     those and their versions for the next purge
   */
  public PurgeReport run(OpenChange open, boolean endPins, boolean spareLater, int waitSeconds) {
    ChangeOutcome outcome =
        open.make(() -> new Erasure(open, endPins, spareLater).run(), made -> made);
    CatalogState state = catalog.current();
    return new PurgeReport(
        outcome.getVersion(), outcome.getEndedVersionsList(), sweep(state, waitSeconds, true));
  }

  public PurgeReport verify(int waitSeconds) {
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
    problems.addAll(sweep(state, waitSeconds, false));
    return new PurgeReport(state.version(), List.of(), problems);
  }

  /** The part that changes the catalog. */
  private final class Erasure {
    private final OpenChange open;
    private final boolean endPins;
    private final boolean spareLater;
    private final long sinceIndex;
    private final PurgeBasis basis;
    private final boolean needed;

    Erasure(OpenChange open, boolean endPins, boolean spareLater) {
      this.open = open;
      this.endPins = endPins;
      this.spareLater = spareLater;
      this.sinceIndex = open.ticket().getSinceIndex();
      catalog.hold().close();
      CatalogState state = catalog.current();
      state.requireMigrated();
      if (state.head().getLossIndex() > sinceIndex) {
        throw new OpenChange.Late(LateChanges.REFUSAL);
      }
      requireInTime(state);
      this.basis =
          PurgeBasis.newBuilder()
              .setVersion(state.version())
              .setUnpurgedSamples(state.head().getUnpurgedSamples())
              .build();
      this.needed = state.unpurgedSamples() > 0;
    }

    ChangeOutcome run() {
      try (BuildTurns.Turn turn = turns.take()) {
        return turn.keepTrying(() -> rebuild(turn));
      }
    }

    private void requireInTime(CatalogState state) {
      open.requireOpen(state);
      if (LateChanges.isLateForPurge(state, sinceIndex)
          || (!spareLater && state.head().getRemovalIndex() > sinceIndex)) {
        throw new OpenChange.Late(LateChanges.REFUSAL);
      }
    }

    private ChangeOutcome rebuild(BuildTurns.Turn turn) {
      requireInTime(catalog.current());
      try (StateHold hold = catalog.hold()) {
        CatalogState parent = hold.state();
        if (!needed) {
          var confirm =
              ConfirmChange.newBuilder()
                  .setParentVersion(parent.version())
                  .setVersion(parent.version())
                  .setPurge(true);
          return open.submit(Command.newBuilder().setConfirmChange(confirm));
        }
        requireNoPins(parent, endPins);
        var commit = builds.rebuild(turn, parent, basis.getVersion()).toBuilder();
        commit.setBuild(turn.id()).setParentVersion(parent.version()).setPurge(true);
        if (spareLater) {
          commit.setSpared(basis);
        }
        Tries.commit(catalog, open.stamp(Command.newBuilder().setCommitVersion(commit)));
        return open.outcome().orElseThrow();
      }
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

  /** Returns what still stands in the way. */
  private List<String> sweep(CatalogState state, int waitSeconds, boolean purge) {
    var task =
        SweepTask.newBuilder()
            .setWaitSeconds(waitSeconds)
            .setIndex(state.index())
            .setPurge(purge)
            .build();
    return InParallel.sideBySide(List.copyOf(state.nodes().keySet()), node -> sweep(node, task))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<String> sweep(String node, SweepTask task) {
    try {
      SweepResult left = calls.call(node, stub -> stub.sweep(task));
      if (left.getOldFiles() > 0) {
        return Optional.of(
            "%s still has %d old files, which a query or a merge may be reading, or which it has set aside."
                .formatted(node, left.getOldFiles()));
      }
      return Optional.of(node + " still has records of purged samples in its catalog log.")
          .filter(_ -> left.getOldRecords());
    } catch (SeqshardException e) {
      return Optional.of(node + " could not be checked. " + e.getMessage());
    }
  }
}
