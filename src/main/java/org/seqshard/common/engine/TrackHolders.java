package org.seqshard.common.engine;

import java.util.BitSet;
import java.util.function.IntPredicate;
import org.seqshard.wire.TrackChoice;

/**
 * Writes and reads the runs of a {@link TrackChoice}. It goes with every call, and a batch is one
 * run, so it stays a few hundred bytes where a bitmap for each generation would be tens of kB.
 */
public final class TrackHolders {
  private TrackHolders() {}

  /** Notes that the sample's track is of this generation. Ascending ids give the fewest runs. */
  public static void add(TrackChoice.Builder choice, int sample, int generation) {
    int last = choice.getEndsCount() - 1;
    if (last >= 0 && choice.getEnds(last) == sample && choice.getGenerations(last) == generation) {
      choice.setEnds(last, sample + 1);
    } else {
      choice.addFirsts(sample).addEnds(sample + 1).addGenerations(generation);
    }
  }

  /** The samples that have the track. */
  public static BitSet all(TrackChoice choice) {
    return where(choice, _ -> true);
  }

  /** The samples whose track is of this generation. */
  public static BitSet of(TrackChoice choice, int generation) {
    return where(choice, other -> other == generation);
  }

  private static BitSet where(TrackChoice choice, IntPredicate generation) {
    var ids = new BitSet();
    for (int run = choice.getEndsCount() - 1; run >= 0; run--) {
      if (generation.test(choice.getGenerations(run))) {
        ids.set(choice.getFirsts(run), choice.getEnds(run));
      }
    }
    return ids;
  }
}
