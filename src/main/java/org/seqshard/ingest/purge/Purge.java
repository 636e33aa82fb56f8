package org.seqshard.ingest.purge;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.LateChanges;
import org.seqshard.cluster.catalog.Losses;
import org.seqshard.cluster.catalog.OpenChange;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.InParallel;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.build.BuildRunner;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.ingest.build.Tries;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.wire.BinTask;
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
public record Purge(
    Catalog catalog, NodeCalls calls, BuildRunner builds, BuildTurns turns, FreeRoom room) {
  /** Runs the attempt with a ticket, and perhaps again with another if that one is late. */
  public interface Tickets {
    ChangeOutcome spend(Function<OpenChange, ChangeOutcome> attempt);
  }

  /**
   * Erases what was removed or replaced before this call, and does only the sweep if nothing was.
   *
   * @param spareAfter the newest version when the purge was first asked for. Samples and tracks
   *     that are removed after it hold nothing up, and stay with their versions for the next purge.
   */
  public PurgeReport run(
      Tickets tickets, boolean endPins, Optional<Long> spareAfter, int waitSeconds) {
    ChangeOutcome outcome;
    try (var turn = new KeptTurn()) {
      outcome =
          tickets.spend(
              open ->
                  open.make(() -> new Erasure(open, endPins, spareAfter).run(turn), made -> made));
    }
    List<String> problems;
    try {
      CatalogState state = catalog.current();
      // A repeat may come after a recovery, whose files its sender knew nothing of.
      boolean leapt =
          state.head().getLeapsList().stream().anyMatch(l -> l.getVersion() > outcome.getVersion());
      var task =
          SweepTask.newBuilder().setPurge(!leapt).setErased(outcome.getEndedVersionsCount() > 0);
      problems = sweep(state, waitSeconds, task);
    } catch (SeqshardException e) {
      // A failure would say that nothing was changed.
      problems = List.of("The nodes could not be checked. " + e.getMessage());
    }
    return new PurgeReport(outcome.getVersion(), outcome.getEndedVersionsList(), problems);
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
    problems.addAll(sweep(state, waitSeconds, SweepTask.newBuilder()));
    return new PurgeReport(state.version(), List.of(), problems);
  }

  /** Taken when it is first needed, and kept so that no load gets between two attempts. */
  private final class KeptTurn implements AutoCloseable {
    private BuildTurns.@Nullable Turn turn;

    BuildTurns.Turn get() {
      if (turn == null) {
        turn = turns.take();
      }
      return turn;
    }

    @Override
    public void close() {
      if (turn != null) {
        turn.close();
      }
    }
  }

  /** The part that changes the catalog. */
  private final class Erasure {
    private final OpenChange open;
    private final boolean endPins;
    private final boolean spareLater;
    private final long sinceIndex;
    private final PurgeBasis basis;
    private final boolean needed;
    private final boolean cameLate;

    /** Asked once: a later try would count the files of an earlier one against the room. */
    private final Supplier<Boolean> savesRoom =
        Suppliers.memoize(() -> room.mayBeShort(catalog.current()));

    Erasure(OpenChange open, boolean endPins, Optional<Long> spareAfter) {
      this.open = open;
      this.endPins = endPins;
      this.spareLater = spareAfter.isPresent();
      this.sinceIndex = open.ticket().getSinceIndex();
      catalog.hold().close();
      CatalogState state = catalog.current();
      state.requireMigrated();
      this.cameLate = state.head().getLossIndex() > sinceIndex;
      requireInTime(state);
      this.basis = Losses.basis(state, spareAfter.orElse(state.version()));
      this.needed = state.unpurgedSamples() > 0;
    }

    ChangeOutcome run(KeptTurn kept) {
      if (cameLate) {
        if (spareLater) {
          // An earlier try may have come in time, and be building. A refusal would void it.
          var _ = kept.get();
        }
        throw new OpenChange.Late(LateChanges.REFUSAL);
      }
      BuildTurns.Turn turn = kept.get();
      return turn.keepTrying(() -> rebuild(turn));
    }

    private void requireInTime(CatalogState state) {
      open.requireOpen(state);
      if (LateChanges.isLateForPurge(state, sinceIndex)
          || (!spareLater && state.head().getRemovalIndex() > sinceIndex)) {
        throw new OpenChange.Late(LateChanges.REFUSAL);
      }
    }

    private ChangeOutcome rebuild(BuildTurns.Turn turn) {
      try (var _ = catalog.hold()) {
        // Not the held state: that may lack a pin or a removal which the ticket covers.
        CatalogState parent = catalog.current();
        requireInTime(parent);
        if (!needed) {
          var confirm =
              ConfirmChange.newBuilder()
                  .setParentVersion(parent.version())
                  .setVersion(parent.version())
                  .setPurge(true);
          return open.submit(Command.newBuilder().setConfirmChange(confirm));
        }
        requireNoPins(parent, endPins);
        var kept =
            BinTask.newBuilder().setFirstVersion(basis.getVersion()).setSaveRoom(savesRoom.get());
        var commit = builds.rebuild(turn, parent, kept).toBuilder();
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
  private List<String> sweep(CatalogState state, int waitSeconds, SweepTask.Builder kind) {
    var task = kind.setWaitSeconds(waitSeconds).setIndex(state.index()).build();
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
