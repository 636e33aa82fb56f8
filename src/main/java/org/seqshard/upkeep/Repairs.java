package org.seqshard.upkeep;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Range;

/**
 * Gives a range that lacks copies, or will once a drain is done, another. A node that should hold
 * it would {@link CatchUp} by itself, but it may be unable to, and so a replica sees to it as well.
 */
record Repairs(Holders holders, Tasks tasks) {
  /** Takes one step for the range with the fewest copies. Returns false if none is due. */
  boolean step(Survey survey) {
    Optional<Range> due =
        survey.concerns().stream()
            .filter(
                range -> survey.staying(range).size() < survey.copies() && survey.actsFor(range))
            .filter(range -> !tasks.isResting(range) && !survey.behind(range).isEmpty())
            .min(Comparator.comparingInt(range -> survey.live(range).size()));
    due.ifPresent(
        range -> {
          String node = Collections.min(survey.behind(range), Placement.byLot(range.getId()));
          String what = "repairing range %d to %s".formatted(range.getId(), node);
          tasks.run(range, what, () -> addAnywhere(survey, range, node));
        });
    return due.isPresent();
  }

  /** A node can be up and yet take no files, its disk being full. A repair then goes elsewhere. */
  private void addAnywhere(Survey survey, Range range, String node) {
    try {
      add(survey, range, node);
    } catch (SeqshardException e) {
      // A node that has just died fails too, and a third copy can wait to see if it comes back.
      boolean pressing =
          e.code() == ErrorCode.UNAVAILABLE
              && (survey.live(range).size() < survey.state().settings().getMinCopies()
                  || tasks.keepsFailing(range));
      List<String> spares = survey.placement().spares(range, List.of(node));
      if (!pressing || spares.isEmpty()) {
        throw e;
      }
      // The best may be full too, but if it is the source that fails, all of them would.
      int tries = Math.min(spares.size(), 1 + tasks.failuresInARow(range));
      addToFirst(survey, range, spares.subList(0, tries));
    }
  }

  private void addToFirst(Survey survey, Range range, List<String> nodes) {
    for (String node : nodes.subList(0, nodes.size() - 1)) {
      try {
        add(survey, range, node);
        return;
      } catch (SeqshardException e) {
        if (e.code() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
      }
    }
    add(survey, range, nodes.getLast());
  }

  private void add(Survey survey, Range range, String node) {
    List<String> sources = survey.live(range).reversed();
    if (sources.isEmpty()) {
      // Former replicas keep the files of a thin range, and may have all of them between them.
      sources = survey.state().nodes().keySet().stream().filter(survey.placement()::isUp).toList();
    }
    holders.add(survey, node, range, sources);
  }
}
