package org.seqshard.index.bins;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.stream.IntStream;

/**
 * A guide in memory, in which the first genome to bring some text decides its home. Thread-safe.
 */
public final class LandmarkTable implements Guide {
  /** Two unrelated human genomes at the default radius, in 32 MiB. */
  private static final int MOST_LANDMARKS = 3_000_000;

  /** Fewer unknown landmarks in a row are taken for variants of known text, and are not kept. */
  private static final int NEW_TEXT_LANDMARKS = 8;

  private final int mostLandmarks;
  private final IntIntHashMap homes = new IntIntHashMap();

  public LandmarkTable() {
    this(MOST_LANDMARKS);
  }

  LandmarkTable(int mostLandmarks) {
    this.mostLandmarks = mostLandmarks;
  }

  @Override
  public synchronized int[] homes(int[] landmarks, int[] proposed) {
    int[] found = lookUp(landmarks);
    for (int i : newText(found)) {
      learn(landmarks[i], proposed[i]);
      found[i] = homes.get(landmarks[i]);
    }
    return found;
  }

  /** The indexes of those among these consecutive landmarks that are of text it does not know. */
  public synchronized int[] unknown(int[] landmarks) {
    return newText(lookUp(landmarks));
  }

  public synchronized int[] lookUp(int[] landmarks) {
    int[] found = new int[landmarks.length];
    for (int i = 0; i < found.length; i++) {
      found[i] = homes.get(landmarks[i]);
    }
    return found;
  }

  /** The indexes within long stretches of landmarks that have no home. */
  private static int[] newText(int[] found) {
    var indexes = IntStream.builder();
    for (int from = 0, to = 0; from < found.length; from = ++to) {
      while (to < found.length && found[to] == NOWHERE) {
        to++;
      }
      if (to - from >= Math.min(NEW_TEXT_LANDMARKS, found.length)) {
        IntStream.range(from, to).forEach(indexes);
      }
    }
    return indexes.build().toArray();
  }

  /** A full table starts again, or unrelated genomes would shut out all later cohorts. */
  private void learn(int landmark, int home) {
    if (homes.size() == mostLandmarks) {
      homes.clear();
    }
    if (home != NOWHERE) {
      homes.putIfAbsent(landmark, home);
    }
  }

  public synchronized void forget() {
    homes.release();
  }
}
