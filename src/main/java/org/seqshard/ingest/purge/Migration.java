package org.seqshard.ingest.purge;

import java.time.Duration;
import java.util.Set;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.build.BuildRunner;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.ingest.build.Tries;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.Section;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the files of an earlier release into this one's format. Like a purge it builds every range
 * anew, but from all retained versions. One catalog entry swaps the files, so after a crash at any
 * step the old ones still stand and it starts again.
 */
public final class Migration {
  private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);

  private static final int CLEAN_UP_SECONDS = 90;

  private final Catalog catalog;
  private final BuildRunner builds;
  private final BuildTurns turns;
  private final Purge purge;
  private boolean failedBefore;

  public Migration(Catalog catalog, BuildRunner builds, BuildTurns turns, Purge purge) {
    this.catalog = catalog;
    this.builds = builds;
    this.turns = turns;
    this.purge = purge;
  }

  /** Every node calls this again and again, from one thread, and the catalog's leader acts. */
  public void runIfDue() {
    if (catalog.isLeader() && catalog.current().awaitsMigration()) {
      boolean tight = failedBefore || purge.room().isShort(catalog.current());
      if (tight) {
        makeRoom();
      }
      try (BuildTurns.Turn turn = turns.take()) {
        var _ = turn.keepTrying(() -> rebuild(turn, tight));
      } catch (RuntimeException e) {
        // A leader gets here before it has joined, and that says nothing about room.
        failedBefore |= !(e instanceof SeqshardException own && own.code() == ErrorCode.NO_QUORUM);
        throw e;
      }
    }
  }

  /**
   * The old suffix array is most of the index, and nothing reads it again: the new one is made from
   * the bins. The wait for clean-up also frees what a failed try has left.
   */
  private void makeRoom() {
    Set<Section> sections = Ranges.bySection(catalog.current().ranges()).keySet();
    if (!sections.isEmpty()) {
      LOG.info("Deleting the suffix array of the earlier release, to make room for the new one.");
      Tries.commit(
          catalog, CommitVersion.newBuilder().setMigration(true).addAllDroppedSections(sections));
    }
    var _ = purge.verify(CLEAN_UP_SECONDS);
  }

  /** A deep cohort's sections can double the index. If room is tight, the next load makes them. */
  private long rebuild(BuildTurns.Turn turn, boolean tight) {
    try (StateHold hold = catalog.hold()) {
      CatalogState parent = hold.state();
      if (!parent.awaitsMigration()) {
        return parent.version();
      }
      LOG.info("Rewriting the files of an earlier release. Queries and loads wait for that.");
      CommitVersion files = builds.rebuild(turn, parent, BinTask.newBuilder().setOneSection(tight));
      return Tries.commit(catalog, files.toBuilder().setBuild(turn.id()).setMigration(true));
    }
  }

  /** Returns once queries on this node meet no file in an earlier format. */
  public void await() {
    while (catalog.current().awaitsMigration() || queriesReadOldFiles()) {
      Tries.pause(LOOK_EVERY);
    }
  }

  /** Queries get a new state a little after the node has heard of it. */
  private boolean queriesReadOldFiles() {
    try (StateHold hold = catalog.hold()) {
      return hold.state().awaitsMigration();
    } catch (SeqshardException _) {
      // Without the voters they get none.
      return false;
    }
  }
}
