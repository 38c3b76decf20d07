package io.stowage.columns.number;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Arithmetic on DOUBLEs. As in PostgreSQL, overflow and underflow to zero are errors. */
public final class DoubleArithmetic {
  /** PostgreSQL makes a DECIMAL from this many of a double's digits. */
  private static final MathContext SIGNIFICANT = new MathContext(15, RoundingMode.HALF_EVEN);

  private DoubleArithmetic() {}

  public static Vector add(double[] a, double[] b, int size, VectorArena arena) {
    double[] sums = arena.doubles(size);
    for (int i = 0; i < size; i++) {
      sums[i] = a[i] + b[i];
    }
    return checked(new DoubleVector(sums, null, size, arena), a, b, false);
  }

  public static Vector subtract(double[] a, double[] b, int size, VectorArena arena) {
    double[] differences = arena.doubles(size);
    for (int i = 0; i < size; i++) {
      differences[i] = a[i] - b[i];
    }
    return checked(new DoubleVector(differences, null, size, arena), a, b, false);
  }

  public static Vector multiply(double[] a, double[] b, int size, VectorArena arena) {
    double[] products = arena.doubles(size);
    for (int i = 0; i < size; i++) {
      products[i] = a[i] * b[i];
    }
    return checked(new DoubleVector(products, null, size, arena), a, b, true);
  }

  public static Vector divide(double[] a, double[] b, int size, VectorArena arena) {
    double[] quotients = arena.doubles(size);
    for (int i = 0; i < size; i++) {
      quotients[i] = a[i] / divisor(a[i], b[i]);
    }
    return checked(new DoubleVector(quotients, null, size, arena), a, b, true);
  }

  public static Vector modulo(double[] a, double[] b, int size, VectorArena arena) {
    return DoubleVector.generate(size, i -> a[i] % divisor(a[i], b[i])).drawingFrom(arena);
  }

  /** Rounds up, or else down, to whole numbers. */
  public static Vector toWhole(DoubleVector numbers, boolean up) {
    int size = numbers.size();
    double[] values = numbers.values();
    double[] wholes = numbers.arena().doubles(size);
    double sign = up ? -1 : 1;
    for (int i = 0; i < size; i++) {
      wholes[i] = sign * Math.floor(sign * values[i]);
    }
    return new DoubleVector(wholes, null, size, numbers.arena());
  }

  /** Rounds half away from zero or truncates, at so many decimal places. */
  public static double round(double value, long places, RoundingRule rounding) {
    double unit = Math.pow(10, Math.abs((double) places));
    double scaled = Math.abs(places < 0 ? value / unit : value * unit);
    if (!(scaled < 0x1p52)) {
      return value;
    }
    // Near a boundary the 15 digits of a cast to DECIMAL decide, so that 1.3225 rounds up although
    // its DOUBLE is a little less.
    if (0.25 < scaled
        && scaled < 1e13
        && Math.abs(2 * scaled - Math.rint(2 * scaled)) < scaled * 1e-14) {
      return Math.copySign(
          new BigDecimal(value, SIGNIFICANT).setScale((int) places, rounding.mode).doubleValue(),
          value);
    }
    double whole =
        rounding == RoundingRule.HALF_AWAY ? (double) Math.round(scaled) : Math.floor(scaled);
    double magnitude = places < 0 && whole != 0 ? whole * unit : whole / unit;
    return finite(Math.copySign(magnitude, value), value);
  }

  /** Casts to an integer type, with ties to even. */
  public static Vector toIntegers(double[] values, int size, DataType type) {
    return IntegerArithmetic.cast(LongVector.generate(size, i -> toLong(values[i], type)), type);
  }

  /**
   * Returns the result, or throws an overflow error if it is infinite while its argument was not.
   */
  static double finite(double result, double argument) {
    if (Double.isInfinite(result) && !Double.isInfinite(argument)) {
      throw outOfRange("overflow");
    }
    return result;
  }

  static StowageException outOfRange(String how) {
    return new StowageException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: " + how);
  }

  private static long toLong(double value, DataType type) {
    if (!(-0x1p63 <= value && value < 0x1p63)) {
      throw NumericRangeChecks.outOfRange(type);
    }
    return (long) Math.rint(value);
  }

  private static double divisor(double dividend, double divisor) {
    if (divisor == 0 && !Double.isNaN(dividend)) {
      throw NumericRangeChecks.divisionByZero();
    }
    return divisor;
  }

  private static Vector checked(DoubleVector vector, double[] a, double[] b, boolean mayUnderflow) {
    double[] results = vector.values();
    for (int i = 0, size = vector.size(); i < size; i++) {
      double magnitude = Math.abs(results[i]);
      if (magnitude > Double.MAX_VALUE && Double.isFinite(a[i]) && Double.isFinite(b[i])) {
        throw outOfRange("overflow");
      }
      if (mayUnderflow && magnitude == 0 && a[i] != 0 && b[i] != 0 && Double.isFinite(b[i])) {
        throw outOfRange("underflow");
      }
    }
    return vector;
  }
}
