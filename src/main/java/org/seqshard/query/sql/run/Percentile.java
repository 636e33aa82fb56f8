package org.seqshard.query.sql.run;

import com.carrotsearch.hppc.DoubleArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code percentile_cont} and {@code median}: between the two values nearest to the fraction. */
public final class Percentile {
  /** Of a list that has just grown, and its sorted copy. */
  static final int BYTES_A_ROW = 20;

  private final DoubleArrayList values = new DoubleArrayList(2);
  private double fraction;

  private Percentile() {}

  public static Percentile init() {
    return new Percentile();
  }

  public static Percentile add(Percentile group, double value, double fraction) {
    group.values.add(value);
    group.fraction = fraction;
    return group;
  }

  public static @Nullable Double result(Percentile group) {
    if (group.values.isEmpty()) {
      return null;
    }
    double[] sorted = group.values.toArray();
    Arrays.sort(sorted);
    double place = group.fraction * (sorted.length - 1);
    double below = sorted[(int) place];
    double above = sorted[(int) Math.ceil(place)];
    if (Double.compare(below, above) == 0) {
      return below;
    }
    double part = place - (int) place;
    return Double.isFinite(above - below)
        ? below + part * (above - below)
        : (1 - part) * below + part * above;
  }
}
