package org.seqshard.index.bins;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;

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
    int[] found = Arrays.stream(landmarks).map(homes::get).toArray();
    for (int from = 0, to = 0; from < found.length; from = ++to) {
      while (to < found.length && found[to] == NOWHERE) {
        to++;
      }
      if (to - from >= Math.min(NEW_TEXT_LANDMARKS, found.length)) {
        for (int i = from; i < to; i++) {
          learn(landmarks[i], proposed[i]);
          found[i] = homes.get(landmarks[i]);
        }
      }
    }
    return found;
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
