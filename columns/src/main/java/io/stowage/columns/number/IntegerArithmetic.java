package io.stowage.columns.number;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import java.util.Optional;

/** Arithmetic on vectors of integers without NULLs. A result must fit the type that is given. */
public final class IntegerArithmetic {
  private IntegerArithmetic() {}

  public static Vector add(LongVector a, LongVector b, DataType type) {
    return require(Int64Arithmetic.add(a, b), type);
  }

  public static Vector subtract(LongVector a, LongVector b, DataType type) {
    return require(Int64Arithmetic.subtract(a, b), type);
  }

  public static Vector multiply(LongVector a, LongVector b, DataType type) {
    return require(Int64Arithmetic.multiply(a, b), type);
  }

  /** The quotients are truncated. */
  public static Vector divide(LongVector a, LongVector b, DataType type) {
    requireNoZero(b);
    return require(Int64Arithmetic.divide(a, b, RoundingRule.TOWARD_ZERO), type);
  }

  public static Vector modulo(LongVector a, LongVector b, DataType type) {
    requireNoZero(b);
    return cast(Int64Arithmetic.remainder(a, b), type);
  }

  public static Vector negate(Vector values, DataType type) {
    return subtract(LongVector.constant(0, values.size()), (LongVector) values, type);
  }

  public static Vector abs(Vector values, DataType type) {
    return multiply((LongVector) values, UnscaledDecimalArithmetic.signs(values), type);
  }

  public static Vector cast(Vector values, DataType type) {
    return NumericRangeChecks.require(values, type);
  }

  /** Rounds to a REAL or a DOUBLE, and only once. */
  public static Vector toFloats(LongVector numbers, DataType type) {
    boolean single = type.equals(DataType.REAL);
    int size = numbers.size();
    long[] values = numbers.values();
    double[] reals = numbers.arena().doubles(size);
    for (int i = 0; i < size; i++) {
      reals[i] = single ? (float) values[i] : (double) values[i];
    }
    return new DoubleVector(reals, null, size, numbers.arena());
  }

  private static Vector require(Optional<Vector> result, DataType type) {
    return cast(result.orElseThrow(() -> NumericRangeChecks.outOfRange(type)), type);
  }

  private static void requireNoZero(LongVector divisors) {
    if (UnscaledDecimalArithmetic.hasZero(divisors)) {
      throw NumericRangeChecks.divisionByZero();
    }
  }
}
