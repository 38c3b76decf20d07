package io.stowage.columns.number;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * Powers, logarithms and trigonometric functions, with PostgreSQL's domain checks. They use
 * StrictMath, so that a task computes the same bits on every machine.
 */
public final class CheckedDoubleMath {
  private CheckedDoubleMath() {}

  public static double power(double base, double exponent) {
    if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
      return 1;
    }
    if (base == 0 && exponent < 0) {
      throw badPower("zero raised to a negative power is undefined");
    }
    if (base < 0 && Math.floor(exponent) < exponent) {
      throw badPower("a negative number raised to a non-integer power yields a complex result");
    }
    if (base == 2
        && exponent == Math.rint(exponent)
        && Math.abs(exponent) <= -Double.MIN_EXPONENT) {
      return Math.scalb(1.0, (int) exponent);
    }
    double result = StrictMath.pow(base, exponent);
    return Double.isFinite(exponent) && base != 0 ? inRange(result, base) : result;
  }

  public static double sqrt(double value) {
    if (value < 0) {
      throw badPower("cannot take square root of a negative number");
    }
    return Math.sqrt(value);
  }

  public static double exp(double value) {
    return inRange(StrictMath.exp(value), value);
  }

  public static double ln(double value) {
    return StrictMath.log(positive(value));
  }

  public static double log10(double value) {
    return StrictMath.log10(positive(value));
  }

  /** Checks and returns the argument of a sine, cosine or tangent. */
  public static double angle(double value) {
    return atMost(Double.MAX_VALUE, value);
  }

  /** Checks and returns the argument of an arcsine or arccosine. */
  public static double ratio(double value) {
    return atMost(1, value);
  }

  private static double atMost(double magnitude, double value) {
    if (Math.abs(value) > magnitude) {
      throw new StowageException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
    }
    return value;
  }

  private static double positive(double value) {
    if (value <= 0) {
      throw new StowageException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
    }
    return value;
  }

  private static double inRange(double result, double argument) {
    if (result == 0 && Double.isFinite(argument)) {
      throw DoubleArithmetic.outOfRange("underflow");
    }
    return DoubleArithmetic.finite(result, argument);
  }

  private static StowageException badPower(String message) {
    return new StowageException(SqlState.INVALID_ARGUMENT_FOR_POWER, message);
  }
}
