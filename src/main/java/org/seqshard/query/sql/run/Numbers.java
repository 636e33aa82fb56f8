package org.seqshard.query.sql.run;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** Arithmetic and keys for generated code. Doubles have one order, with NaN highest. */
public final class Numbers {
  /** No double has a digit further from the point. */
  private static final int MAX_PLACES = 400;

  private Numbers() {}

  /** A number that is larger just where the double is. */
  public static long orderOfReal(double value) {
    long bits = Double.doubleToLongBits(RowFunctions.oneZero(value));
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }

  public static double roundReal(double value, long places) {
    return Double.isFinite(value)
        ? rounded(BigDecimal.valueOf(value), places).doubleValue()
        : value;
  }

  public static long roundInteger(long value, long places) {
    return rounded(BigDecimal.valueOf(value), places).longValueExact();
  }

  private static BigDecimal rounded(BigDecimal value, long places) {
    return value.setScale(Math.clamp(places, -MAX_PLACES, MAX_PLACES), RoundingMode.HALF_UP);
  }

  /** Calcite divides two logarithms, which makes 2.9999999999999996 of 1000. */
  public static double log10(double value) {
    if (value <= 0) {
      throw new SeqshardException(
          ErrorCode.BAD_QUERY, "Cannot take logarithm of zero or negative number.");
    }
    return StrictMath.log10(value);
  }

  /** Exact for a power of two. */
  public static @Nullable Double log2(double value) {
    if (value <= 0) {
      return null;
    }
    double quotient = Math.log(value) / Math.log(2);
    double whole = Math.rint(quotient);
    return Math.scalb(1.0, (int) whole) == value ? whole : quotient;
  }

  public static long modInteger(long value, long divisor) {
    return value % divisor;
  }

  /** Of the numbers as they are written, so that 0.3 % 0.1 is 0. */
  public static double modReal(double value, double divisor) {
    return Double.isFinite(value) && Double.isFinite(divisor) && divisor != 0
        ? BigDecimal.valueOf(value).remainder(BigDecimal.valueOf(divisor)).doubleValue()
        : value % divisor;
  }

  public static long absInteger(long value) {
    return Math.absExact(value);
  }

  public static long negateInteger(long value) {
    return Math.negateExact(value);
  }

  public static long divideInteger(long value, long divisor) {
    return Math.divideExact(value, divisor);
  }

  public static int narrowed(long value) {
    return Math.toIntExact(value);
  }

  /** Calcite counts the rows of a window and the elements of a list in an int. */
  public static int index(long offset) {
    return Math.clamp(offset, -LowerKeys.FARTHEST, LowerKeys.FARTHEST);
  }

  /** The key of a RANGE, if the frame's distance can be added to it. */
  public static long rangeOfInteger(long key, double distance) {
    requireRange(Math.abs((double) key) + distance < 0x1p63);
    return key;
  }

  public static double rangeOfReal(double key, double distance) {
    requireRange(Double.isFinite(Math.abs(key) + distance));
    return key;
  }

  private static void requireRange(boolean fits) {
    if (!fits) {
      throw new SeqshardException(
          ErrorCode.BAD_QUERY,
          "RANGE with a distance needs finite keys, to which the distance can be added. Leave other rows out with WHERE, or write UNBOUNDED.");
    }
  }
}
