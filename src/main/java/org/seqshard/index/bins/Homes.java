package org.seqshard.index.bins;

import static org.seqshard.index.bins.Guide.NOWHERE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.seqshard.index.bins.Landmarks.Landmark;
import org.seqshard.index.bins.PackedGenome.Contig;

/**
 * The home of each of a genome's landmarks: twice the hash of its family's anchor, plus one if it
 * lies against the family's orientation. The genome proposes the family of the nearest anchor, and
 * the guide decides.
 */
final class Homes {
  /** Bounds a call to the guide at half a megabyte. */
  private static final int ASKED_AT_ONCE = 1 << 16;

  /** Neighbouring landmarks of one family and orientation, by the centres of the outer two. */
  record Run(long first, long last, int family, boolean flipped) {
    long middle() {
      return (first + last) / 2;
    }
  }

  private final Landmarks landmarks;
  private final int reach;
  private final int[] homes;

  Homes(Landmarks landmarks, List<Contig> contigs, int reach, Guide guide) {
    this.landmarks = landmarks;
    this.reach = reach;
    this.homes = new int[landmarks.count()];
    contigs.forEach(this::propose);
    for (int from = 0; from < homes.length; from += ASKED_AT_ONCE) {
      int to = Math.min(homes.length, from + ASKED_AT_ONCE);
      int[] asked = IntStream.range(from, to).map(i -> (int) landmarks.get(i).hash()).toArray();
      int[] decided = guide.homes(asked, Arrays.copyOfRange(homes, from, to));
      System.arraycopy(decided, 0, homes, from, to - from);
    }
  }

  private void propose(Contig contig) {
    List<Landmark> anchors =
        Arrays.stream(landmarks.anchors(contig)).mapToObj(landmarks::get).toList();
    int end = anchors.isEmpty() ? 0 : landmarks.firstFrom(contig.end());
    int nearest = 0;
    for (int i = landmarks.firstFrom(contig.start()); i < end; i++) {
      Landmark landmark = landmarks.get(i);
      while (nearest + 1 < anchors.size()
          && anchors.get(nearest + 1).centre() + anchors.get(nearest).centre()
              < 2 * landmark.centre()) {
        nearest++;
      }
      Landmark anchor = anchors.get(nearest);
      homes[i] = (int) anchor.hash() << 1 | (anchor.flipped() == landmark.flipped() ? 0 : 1);
    }
  }

  /** In order of position. None is longer than the reach. */
  List<Run> runs(Contig contig) {
    int[] housed =
        IntStream.range(landmarks.firstFrom(contig.start()), landmarks.firstFrom(contig.end()))
            .filter(i -> homes[i] != NOWHERE)
            .toArray();
    List<Run> runs = new ArrayList<>();
    for (int i = 0; i < housed.length; i++) {
      if (isBacked(housed, i)) {
        extend(runs, housed[i]);
      }
    }
    return runs;
  }

  /** A variant can turn one copy of a repeat into a landmark of some other place. */
  private boolean isBacked(int[] housed, int i) {
    int family = family(housed[i]);
    return housed.length == 1
        || (i > 0 && family(housed[i - 1]) == family)
        || (i + 1 < housed.length && family(housed[i + 1]) == family);
  }

  private void extend(List<Run> runs, int i) {
    Landmark landmark = landmarks.get(i);
    boolean flipped = landmark.flipped() != ((homes[i] & 1) == 1);
    long first = landmark.centre();
    if (!runs.isEmpty()
        && runs.getLast().family() == family(i)
        && runs.getLast().flipped() == flipped
        && landmark.centre() - runs.getLast().first() <= reach) {
      first = runs.removeLast().first();
    }
    runs.add(new Run(first, landmark.centre(), family(i), flipped));
  }

  private int family(int i) {
    return homes[i] >>> 1;
  }
}
