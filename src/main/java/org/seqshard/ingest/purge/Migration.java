package org.seqshard.ingest.purge;

import java.time.Duration;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.build.BuildRunner;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.ingest.build.Tries;
import org.seqshard.wire.CommitVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the files of an earlier release into this one's format. Like a purge it builds every range
 * anew, but from all retained versions. One catalog entry swaps the files, so after a crash at any
 * step the old ones still stand and it starts again.
 */
public record Migration(Catalog catalog, BuildRunner builds, BuildTurns turns) {
  private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);

  /** Every node calls this again and again, and the catalog's leader acts. */
  public void runIfDue() {
    if (catalog.isLeader() && catalog.current().awaitsMigration()) {
      try (BuildTurns.Turn turn = turns.take()) {
        var _ = turn.keepTrying(() -> rebuild(turn));
      }
    }
  }

  private long rebuild(BuildTurns.Turn turn) {
    try (StateHold hold = catalog.hold()) {
      CatalogState parent = hold.state();
      if (!parent.awaitsMigration()) {
        return parent.version();
      }
      LOG.info("Rewriting the files of an earlier release. Queries and loads wait for that.");
      CommitVersion files = builds.rebuild(turn, parent, 0);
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
