package org.seqshard.upkeep;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.BulkMemory;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.ingest.build.Tries;
import org.seqshard.wire.Bound;
import org.seqshard.wire.CatalogHead;
import org.seqshard.wire.Command;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.Recipe;
import org.seqshard.wire.SplitRange;

/**
 * Halves a range. The catalog refuses that during a build, so the halves are written and copied
 * beforehand, and only what builds add meanwhile is left to do in the gap between two. The next
 * build leaves that gap to all splits that wait. One that misses it twice takes a turn itself.
 */
record Split(Catalog catalog, FileStore store, Holders holders, BuildTurns turns) {
  private static final int GAPS_AWAITED = 2;
  private static final Duration LOOK_EVERY = Duration.ofMillis(20);

  /**
   * Writes the halves, and returns the rest of the work, which mostly waits and must be run. Empty
   * if the range has no place to cut at.
   */
  Optional<Runnable> prepare(Range range) {
    return Rewriter.median(range, store).map(cut -> prepare(new Halves(range, cut)));
  }

  private Runnable prepare(Halves halves) {
    StateHold hold = catalog.hold();
    try {
      var _ = halves.catchUp();
    } catch (RuntimeException | Error e) {
      hold.close();
      throw e;
    }
    return () -> {
      try (hold) {
        commit(halves);
      }
    };
  }

  private void commit(Halves halves) {
    for (int gap = 0; gap < GAPS_AWAITED; gap++) {
      awaitGap(halves.original.getId());
      Outcome outcome = catalog.submit(halves.catchUp());
      if (!(outcome instanceof Outcome.Refused)) {
        outcome.orThrow();
        return;
      }
    }
    try (var turn = turns.take()) {
      Command.Builder split = halves.catchUp();
      split.getSplitRangeBuilder().setBuild(turn.id());
      catalog.submit(split).orThrow();
    }
  }

  private void awaitGap(int range) {
    while (true) {
      CatalogHead head = catalog.current().head();
      if (!head.getBuild().hasBuilder() || !catalog.isUp(head.getBuild().getBuilder().getNode())) {
        return;
      }
      if (!head.getWaitingSplitsList().contains(range)) {
        catalog.submit(Command.newBuilder().setQueueSplit(range)).orThrow();
      }
      Tries.pause(LOOK_EVERY);
    }
  }

  private record Part(Bound low, Bound high, List<Recipe> files) {}

  /** The two parts of the files that have been cut so far. */
  private final class Halves {
    private final Range original;
    private final List<Part> parts;
    private List<FileRef> done = List.of();

    Halves(Range range, Bound cut) {
      this.original = range;
      this.parts =
          List.of(
              new Part(range.getLow(), cut, new ArrayList<>()),
              new Part(cut, range.getHigh(), new ArrayList<>()));
    }

    /** Cuts and copies the files that the range has gained, and gives the command. */
    Command.Builder catchUp() {
      CatalogState state = catalog.current();
      Range range = Merge.still(state, original);
      if (!range.getFilesList().containsAll(done)) {
        throw new SeqshardException(ErrorCode.CONFLICT, "Another node merged the range.");
      }
      List<FileRef> gained = new ArrayList<>(range.getFilesList());
      gained.removeAll(done);
      var rewriter = new Rewriter(store, state);
      for (Part part : parts) {
        part.files.addAll(
            BulkMemory.OF_HEAP.untilDone(() -> rewriter.merge(gained, part.low, part.high)));
      }
      done = range.getFilesList();
      return copy(catalog.current());
    }

    private Command.Builder copy(CatalogState state) {
      Range range = Merge.still(state, original);
      var split =
          SplitRange.newBuilder().setRange(original.getId()).setBasis(Ranges.fingerprint(done));
      for (Part part : parts) {
        split
            .addPartsBuilder()
            .setKind(range.getKind())
            .setLow(part.low)
            .setHigh(part.high)
            .addAllFiles(Rewriter.outputs(part.files))
            .addAllHolders(holders.ofMerged(state, range, part.files));
      }
      return Command.newBuilder().setSplitRange(split).setClaim(state.index());
    }
  }
}
