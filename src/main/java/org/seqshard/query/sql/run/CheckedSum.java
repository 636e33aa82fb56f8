package org.seqshard.query.sql.run;

/** A sum of integers that fails on overflow. Calcite's wraps. */
public final class CheckedSum {
  private CheckedSum() {}

  public static long init() {
    return 0;
  }

  public static long add(long sum, long value) {
    return Math.addExact(sum, value);
  }

  public static long result(long sum) {
    return sum;
  }
}
