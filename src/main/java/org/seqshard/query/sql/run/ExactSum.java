package org.seqshard.query.sql.run;

import java.math.BigDecimal;
import org.apache.calcite.DataContext;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.MemoryBudget;

/**
 * A sum of doubles that is rounded only once, so the order of the rows changes no digit. Calcite
 * finds the three methods by their names.
 */
public final class ExactSum {
  /** Of a decimal that spans the whole range of doubles. */
  private static final int REST_BYTES = 768;

  private final MemoryBudget.@Nullable Holding holding;

  /** The sum is exactly high + low + rest. Two doubles are enough for nearly all data. */
  private double high;

  private double low;
  private @Nullable BigDecimal rest;

  private ExactSum(MemoryBudget.@Nullable Holding holding) {
    this.holding = holding;
  }

  public static ExactSum init(DataContext root) {
    return new ExactSum(Context.execution(root).aggregates());
  }

  public static ExactSum add(ExactSum group, double value) {
    double high = group.high + value;
    if (!Double.isFinite(group.high) || !Double.isFinite(value)) {
      group.high = high;
    } else if (Double.isInfinite(high)) {
      group.addToRest(new BigDecimal(value));
    } else {
      double error = roundedAway(group.high, value);
      group.high = high;
      if (roundedAway(group.low, error) == 0) {
        group.low += error;
      } else {
        group.addToRest(new BigDecimal(error));
      }
    }
    return group;
  }

  public static double result(ExactSum group) {
    return group.rest == null || !Double.isFinite(group.high)
        ? group.high + group.low
        : group.rest.add(new BigDecimal(group.high)).add(new BigDecimal(group.low)).doubleValue();
  }

  /** What {@code a + b} lacks of the true sum, after Dekker. */
  private static double roundedAway(double a, double b) {
    return Math.abs(a) >= Math.abs(b) ? b - ((a + b) - a) : a - ((a + b) - b);
  }

  private void addToRest(BigDecimal value) {
    if (rest == null && holding != null) {
      holding.add(REST_BYTES);
    }
    rest = rest == null ? value : rest.add(value);
  }

  /** A window has one sum at a time, so it is charged nothing. */
  public static final class OfFrame {
    private OfFrame() {}

    public static ExactSum init() {
      return new ExactSum(null);
    }

    public static ExactSum add(ExactSum frame, double value) {
      return ExactSum.add(frame, value);
    }

    public static double result(ExactSum frame) {
      return ExactSum.result(frame);
    }
  }

  /** Of rows that each stand for several. */
  public static final class Weighted {
    private Weighted() {}

    public static ExactSum init(DataContext root) {
      return ExactSum.init(root);
    }

    public static ExactSum add(ExactSum group, double value, long rows) {
      double product = value * (double) rows;
      if (Double.isFinite(product)) {
        return ExactSum.add(ExactSum.add(group, product), Math.fma(value, (double) rows, -product));
      }
      if (!Double.isFinite(value)) {
        return ExactSum.add(group, value);
      }
      group.addToRest(new BigDecimal(value).multiply(BigDecimal.valueOf(rows)));
      return group;
    }

    public static double result(ExactSum group) {
      return ExactSum.result(group);
    }
  }
}
