package io.stowage.columns.number;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import java.util.Optional;

/** Arithmetic on vectors of integers without NULLs. A result must fit the type that is given. */
public final class IntegerArithmetic {
  private IntegerArithmetic() {}

  public static Vector add(long[] a, long[] b, int size, DataType type) {
    return require(Int64Arithmetic.add(a, b, size), type);
  }

  public static Vector subtract(long[] a, long[] b, int size, DataType type) {
    return require(Int64Arithmetic.subtract(a, b, size), type);
  }

  public static Vector multiply(long[] a, long[] b, int size, DataType type) {
    return require(Int64Arithmetic.multiply(a, b, size), type);
  }

  /** The quotients are truncated. */
  public static Vector divide(long[] a, long[] b, int size, DataType type) {
    requireNoZero(b, size);
    return require(Int64Arithmetic.divide(a, b, size, RoundingRule.TOWARD_ZERO), type);
  }

  public static Vector modulo(long[] a, long[] b, int size, DataType type) {
    requireNoZero(b, size);
    return cast(Int64Arithmetic.remainder(a, b, size), type);
  }

  public static Vector negate(Vector values, DataType type) {
    return subtract(new long[values.size()], ((LongVector) values).values(), values.size(), type);
  }

  public static Vector abs(Vector values, DataType type) {
    long[] signs = UnscaledDecimalArithmetic.signs(values).values();
    return multiply(((LongVector) values).values(), signs, values.size(), type);
  }

  public static Vector cast(Vector values, DataType type) {
    return NumericRangeChecks.require(values, type);
  }

  /** Rounds to a REAL or a DOUBLE, and only once. */
  public static Vector toFloats(long[] values, int size, DataType type) {
    boolean single = type.equals(DataType.REAL);
    double[] reals = new double[size];
    for (int i = 0; i < size; i++) {
      reals[i] = single ? (float) values[i] : (double) values[i];
    }
    return DoubleVector.of(reals);
  }

  private static Vector require(Optional<Vector> result, DataType type) {
    return cast(result.orElseThrow(() -> NumericRangeChecks.outOfRange(type)), type);
  }

  private static void requireNoZero(long[] divisors, int size) {
    if (UnscaledDecimalArithmetic.hasZero(new LongVector(divisors, null, size))) {
      throw NumericRangeChecks.divisionByZero();
    }
  }
}
