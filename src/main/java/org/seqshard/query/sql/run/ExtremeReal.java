package org.seqshard.query.sql.run;

/**
 * {@code min} and {@code max} of doubles, with NaN highest. Calcite's start from the largest finite
 * double, which so hides an infinity.
 */
public final class ExtremeReal {
  private ExtremeReal() {}

  /** {@code min}. */
  public static final class LeastReal {
    private LeastReal() {}

    public static double init() {
      return Double.NaN;
    }

    public static double add(double least, double value) {
      return Double.compare(value, least) < 0 ? value : least;
    }

    public static double result(double least) {
      return least;
    }
  }

  /** {@code max}. */
  public static final class GreatestReal {
    private GreatestReal() {}

    public static double init() {
      return Double.NEGATIVE_INFINITY;
    }

    public static double add(double greatest, double value) {
      return Math.max(greatest, value);
    }

    public static double result(double greatest) {
      return greatest;
    }
  }
}
