package org.seqshard.index.marks;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import java.util.BitSet;
import org.seqshard.index.sections.Section;
import org.seqshard.wire.TrackChoice;

/** The runs of a {@link TrackChoice}, in order of sample. */
final class Generations {
  private final TrackChoice choice;

  /** Each run's first sample in the high half, and its index in the low. */
  private final long[] runs;

  Generations(TrackChoice choice) {
    this.choice = choice;
    this.runs = new long[choice.getFirstsCount()];
    Arrays.setAll(runs, run -> (long) choice.getFirsts(run) << Integer.SIZE | run);
    Arrays.sort(runs);
  }

  /** Of a section of exceptions. Its runs ascend. */
  static TrackChoice holders(Section section) {
    try {
      return TrackChoice.parseFrom(section.notes());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The samples that have the same generation in ascending runs, with room for all of those. */
  long[] sharedWith(TrackChoice other) {
    var ids = new BitSet();
    int end = other.getEnds(other.getEndsCount() - 1);
    for (int own = 0, its = 0; own < runs.length && its < other.getEndsCount(); ) {
      int run = (int) runs[own];
      int from = Math.max(choice.getFirsts(run), other.getFirsts(its));
      int to = Math.min(choice.getEnds(run), other.getEnds(its));
      if (from < to && choice.getGenerations(run) == other.getGenerations(its)) {
        ids.set(from, to);
      }
      if (to == choice.getEnds(run)) {
        own++;
      } else {
        its++;
      }
    }
    return Arrays.copyOf(ids.toLongArray(), Math.ceilDiv(end, Long.SIZE));
  }
}
