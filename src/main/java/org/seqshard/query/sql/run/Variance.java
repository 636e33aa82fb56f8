package org.seqshard.query.sql.run;

import java.math.BigDecimal;
import java.math.MathContext;
import org.jspecify.annotations.Nullable;

/**
 * Variances and standard deviations, from exact sums. Calcite subtracts two sums of doubles, which
 * leaves nothing of a spread of a few bases at position 200,000,000.
 */
public class Variance {
  private long count;
  private BigDecimal sum = BigDecimal.ZERO;
  private BigDecimal squares = BigDecimal.ZERO;
  boolean finite = true;

  private Variance() {}

  public static Variance init() {
    return new Variance();
  }

  public static Variance add(Variance group, double value) {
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
  BigDecimal scatter(Variance other, BigDecimal products) {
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
  public static final class VarPop extends Variance {
    public static @Nullable Double result(Variance group) {
      return group.variance(group.count);
    }
  }

  /** {@code var_samp}, or {@code variance}. */
  public static final class VarSamp extends Variance {
    public static @Nullable Double result(Variance group) {
      return group.variance(group.count - 1);
    }
  }

  /** {@code stddev_pop}. */
  public static final class StddevPop extends Variance {
    public static @Nullable Double result(Variance group) {
      return root(VarPop.result(group));
    }
  }

  /** {@code stddev_samp}, or {@code stddev}. */
  public static final class StddevSamp extends Variance {
    public static @Nullable Double result(Variance group) {
      return root(VarSamp.result(group));
    }
  }
}
