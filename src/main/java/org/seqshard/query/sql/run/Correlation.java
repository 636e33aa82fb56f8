package org.seqshard.query.sql.run;

import java.math.BigDecimal;
import java.math.MathContext;
import org.jspecify.annotations.Nullable;

/** {@code corr}: Pearson's, from exact sums, so the order of the rows changes no digit. */
public final class Correlation {
  private final Variance x = Variance.init();
  private final Variance y = Variance.init();
  private BigDecimal products = BigDecimal.ZERO;

  private Correlation() {}

  public static Correlation init() {
    return new Correlation();
  }

  public static Correlation add(Correlation group, double x, double y) {
    Variance.add(group.x, x);
    Variance.add(group.y, y);
    if (group.x.finite && group.y.finite) {
      group.products = group.products.add(new BigDecimal(x).multiply(new BigDecimal(y)));
    }
    return group;
  }

  public static @Nullable Double result(Correlation group) {
    if (isConstant(group.x) || isConstant(group.y)) {
      return null;
    }
    if (!group.x.finite || !group.y.finite) {
      return Double.NaN;
    }
    BigDecimal scale = group.x.scatter().multiply(group.y.scatter()).sqrt(MathContext.DECIMAL128);
    return group
        .x
        .scatter(group.y, group.products)
        .divide(scale, MathContext.DECIMAL128)
        .doubleValue();
  }

  private static boolean isConstant(Variance values) {
    return values.finite && values.scatter().signum() == 0;
  }
}
