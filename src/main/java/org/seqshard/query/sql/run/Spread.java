package org.seqshard.query.sql.run;

import java.math.BigDecimal;
import java.math.MathContext;
import org.jspecify.annotations.Nullable;

/**
 * Variances and standard deviations, from exact sums. Calcite subtracts two sums of doubles, which
 * leaves nothing of a spread of a few bases at position 200,000,000.
 */
public class Spread {
  private long count;
  private BigDecimal sum = BigDecimal.ZERO;
  private BigDecimal squares = BigDecimal.ZERO;
  boolean finite = true;

  private Spread() {}

  public static Spread init() {
    return new Spread();
  }

  public static Spread add(Spread group, double value) {
    group.count++;
    group.finite &= Double.isFinite(value);
    if (group.finite) {
      var exact = new BigDecimal(value);
      group.sum = group.sum.add(exact);
      group.squares = group.squares.add(exact.multiply(exact));
    }
    return group;
  }

  /** The covariance with the other's values, times the square of the count. */
  BigDecimal scatter(Spread other, BigDecimal products) {
    return products.multiply(BigDecimal.valueOf(count)).subtract(sum.multiply(other.sum));
  }

  BigDecimal scatter() {
    return scatter(this, squares);
  }

  private @Nullable Double variance(long degreesOfFreedom) {
    if (degreesOfFreedom <= 0) {
      return null;
    }
    BigDecimal n = BigDecimal.valueOf(count);
    BigDecimal variance =
        scatter().divide(n.multiply(BigDecimal.valueOf(degreesOfFreedom)), MathContext.DECIMAL128);
    return finite ? variance.doubleValue() : Double.NaN;
  }

  private static @Nullable Double root(@Nullable Double variance) {
    return variance == null ? null : Math.sqrt(variance);
  }

  /** {@code var_pop}. */
  public static final class VarPop extends Spread {
    public static @Nullable Double result(Spread group) {
      return group.variance(group.count);
    }
  }

  /** {@code var_samp}, or {@code variance}. */
  public static final class VarSamp extends Spread {
    public static @Nullable Double result(Spread group) {
      return group.variance(group.count - 1);
    }
  }

  /** {@code stddev_pop}. */
  public static final class StddevPop extends Spread {
    public static @Nullable Double result(Spread group) {
      return root(VarPop.result(group));
    }
  }

  /** {@code stddev_samp}, or {@code stddev}. */
  public static final class StddevSamp extends Spread {
    public static @Nullable Double result(Spread group) {
      return root(VarSamp.result(group));
    }
  }
}
