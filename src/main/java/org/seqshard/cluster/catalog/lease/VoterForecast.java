package org.seqshard.cluster.catalog.lease;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.seqshard.wire.Forecast;

/**
 * What one voter is sure to show, by this node's clock. Each bound takes the worse end of the
 * moment at which it spoke, and the best forecast so far wins.
 */
final class VoterForecast {
  /** A majority may still show an epoch that this voter has left. */
  private static final int PAST_EPOCHS_KEPT = 16;

  private final NavigableMap<Long, Long> atLeastFrom = new TreeMap<>();
  private final NavigableMap<Long, Long> atMostUntil = new TreeMap<>();

  void add(Forecast forecast, Moment spoken) {
    int steps = forecast.getStepsCount();
    for (int i = 0; i < steps; i++) {
      long epoch = forecast.getSteps(i).getEpoch();
      long starts = forecast.getSteps(i).getInNanos();
      long ends =
          i + 1 < steps ? forecast.getSteps(i + 1).getInNanos() : forecast.getHorizonNanos();
      atLeastFrom.merge(epoch, spoken.plus(starts).latestNanos(), Math::min);
      atMostUntil.merge(epoch, spoken.plus(ends).earliestNanos(), Math::max);
    }
    long shown = steps == 0 ? 0 : forecast.getSteps(0).getEpoch();
    while (atLeastFrom.headMap(shown).size() > PAST_EPOCHS_KEPT) {
      atLeastFrom.pollFirstEntry();
      atMostUntil.pollFirstEntry();
    }
  }

  /** From when it shows this epoch or a later one. */
  long reaches(long epoch) {
    return atLeastFrom.tailMap(epoch, true).values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  /** Until when it shows this epoch or an earlier one. */
  long stays(long epoch) {
    return atMostUntil.headMap(epoch, true).values().stream().reduce(Long.MIN_VALUE, Math::max);
  }
}
