package org.seqshard.query.sql.run;

/**
 * A sum of integers that fails if it is too large. Calcite's wraps. Only the whole sum is judged,
 * since a running total depends on the order of the rows.
 */
public final class CheckedSum {
  private long sum;
  private long wraps;

  private CheckedSum() {}

  public static CheckedSum init() {
    return new CheckedSum();
  }

  public static CheckedSum add(CheckedSum group, long value) {
    long sum = group.sum + value;
    if ((sum < group.sum) != (value < 0)) {
      group.wraps += Long.signum(value);
    }
    group.sum = sum;
    return group;
  }

  public static long result(CheckedSum group) {
    if (group.wraps != 0) {
      throw new ArithmeticException("long overflow");
    }
    return group.sum;
  }
}
