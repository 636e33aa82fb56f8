package org.seqshard.upkeep;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;

/**
 * Makes this node a replica of the ranges that it should hold, by fetching the files that it lacks:
 * all of them if it is new to their group, and a few if it missed a load or a merge.
 */
record CatchUp(Catalog catalog, FileStore store, Holders holders, Tasks tasks) {
  /** When many nodes join at once, the replicas so triple in each round. */
  private static final int TAKERS_A_REPLICA = 2;

  /** One catalog entry tells of ranges that lacked up to this share of a full one between them. */
  private static final int STEP_SHARE_OF_A_RANGE = 4;

  /** Returns false if nothing is due. */
  boolean step(Survey survey) {
    List<Range> due =
        survey.concerns().stream()
            .filter(r -> survey.placement().isWanted(r, survey.self()) && !survey.holds(r))
            .filter(range -> !tasks.isResting(range))
            .filter(range -> turn(survey, range) < TAKERS_A_REPLICA * survey.live(range).size())
            .sorted(Comparator.comparingInt(range -> survey.live(range).size()))
            .toList();
    if (due.isEmpty()) {
      return false;
    }
    try (var _ = catalog.hold()) {
      List<Range> fetched = new ArrayList<>();
      long bytesLeft = survey.state().settings().getRangeBytes() / STEP_SHARE_OF_A_RANGE;
      for (Range range : due) {
        bytesLeft -= lackingBytes(range);
        if (bytesLeft < 0 && !fetched.isEmpty()) {
          break;
        }
        tasks.run(
            range, "fetching range " + range.getId(), () -> fetched.add(fetch(survey, range)));
      }
      if (!fetched.isEmpty()) {
        tasks.run(
            fetched.getFirst(),
            "becoming a replica of %d ranges".formatted(fetched.size()),
            () -> holders.announce(survey.state(), survey.self(), fetched));
      }
    }
    return true;
  }

  /** How many nodes come before this one. Each range has its own order, so that all are busy. */
  private static int turn(Survey survey, Range range) {
    Comparator<String> order = Placement.byLot(range.getId());
    return (int)
        survey.behind(range).stream().filter(n -> order.compare(n, survey.self()) < 0).count();
  }

  private long lackingBytes(Range range) {
    return range.getFilesList().stream()
        .filter(file -> !store.holds(file))
        .mapToLong(FileRef::getBytes)
        .sum();
  }

  private Range fetch(Survey survey, Range range) {
    List<String> sources = new ArrayList<>(survey.live(range));
    sources.sort(Placement.byLot(survey.self().hashCode() + range.getId()));
    var _ = holders.of(survey, List.of(survey.self()), range, sources);
    return range;
  }
}
