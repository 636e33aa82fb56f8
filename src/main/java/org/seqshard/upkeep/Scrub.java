package org.seqshard.upkeep;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.Command;
import org.seqshard.wire.DropReplica;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds this node's damaged or missing files and fetches them again. A file that was deleted or
 * written to shows at once; silent damage shows when its turn comes to be read. Not thread-safe.
 */
final class Scrub {
  static final Duration LEAST_ROUND = Duration.ofMinutes(10);

  private static final Logger LOG = LoggerFactory.getLogger(Scrub.class);
  private static final long BYTES_PER_MILLI = 4 << 10;

  private final Catalog catalog;
  private final FileStore store;
  private final Holders holders;
  private final Tasks tasks;
  private final InstantSource clock;
  private final Queue<FileRef> unread = new ArrayDeque<>();
  private Instant nextRound;
  private Instant nextRead;

  Scrub(Catalog catalog, FileStore store, Holders holders, Tasks tasks, InstantSource clock) {
    this.catalog = catalog;
    this.store = store;
    this.holders = holders;
    this.tasks = tasks;
    this.clock = clock;
    this.nextRead = clock.instant();
    this.nextRound = nextRead.plus(LEAST_ROUND);
  }

  void step(Survey survey) {
    List<Range> held = survey.held();
    readAgain(held);
    for (Range range : held) {
      if (!tasks.isResting(range) && !range.getFilesList().stream().allMatch(store::holds)) {
        String what = "replacing damaged files of range " + range.getId();
        tasks.run(range, what, () -> replace(survey, range));
      }
    }
  }

  private void readAgain(List<Range> held) {
    Instant now = clock.instant();
    if (unread.isEmpty() && !now.isBefore(nextRound)) {
      held.forEach(range -> unread.addAll(range.getFilesList()));
      nextRead = now;
      nextRound = now.plus(LEAST_ROUND);
    }
    while (!unread.isEmpty() && !now.isBefore(nextRead)) {
      FileRef file = unread.remove();
      nextRead = nextRead.plusMillis(file.getBytes() / BYTES_PER_MILLI);
      try {
        store.verify(file);
      } catch (SeqshardException e) {
        LOG.debug("Merged away since the round began, or damaged and now to be replaced", e);
      }
    }
  }

  private void replace(Survey survey, Range range) {
    try {
      holders.of(survey, List.of(survey.self()), range, survey.live(range));
      LOG.info("Range {} is whole again on this node", range.getId());
    } catch (SeqshardException e) {
      LOG.warn("This node is no longer a replica of range {}. {}", range.getId(), e.getMessage());
      var drop =
          DropReplica.newBuilder().setRange(range.getId()).addNodes(survey.self()).setLost(true);
      catalog.submit(Command.newBuilder().setDropReplica(drop)).orThrow();
    }
  }
}
