package io.stowage.columns.number;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.NumericVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericLimits;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Optional;

/** Casts of vectors without NULLs between NUMERIC and the other types of numbers. */
public final class NumericCasts {
  /** Up to this magnitude a long is an exact double. */
  private static final long MAX_EXACT_DOUBLE = 1L << 53;

  private static final int DIGITS_OF_DOUBLE = 15;
  private static final int DIGITS_OF_REAL = 6;
  private static final long[] POWERS = UnscaledDecimalArithmetic.POWERS.low();

  private NumericCasts() {}

  /** Both types are of numbers, and at least one is a NUMERIC. */
  public static Vector cast(Vector values, DataType from, DataType to) {
    NumericVector numbers =
        switch (values) {
          case NumericVector same -> same;
          case DoubleVector reals ->
              from.equals(DataType.REAL)
                  ? ofFloats(reals, DIGITS_OF_REAL)
                  : roundedAtOnce(reals, to).orElseGet(() -> ofFloats(reals, DIGITS_OF_DOUBLE));
          default -> NumericVector.of(values, 0);
        };
    if (to.isInteger()) {
      return toIntegers(numbers, to);
    }
    return to.isFloatingPoint() ? toFloats(numbers, to) : coerce(numbers, to);
  }

  /** Gives NUMERICs the digits that a NUMERIC type declares, if it does. */
  public static NumericVector coerce(NumericVector numbers, DataType type) {
    if (type.equals(NumericType.PLAIN)) {
      return numbers;
    }
    NumericVector rounded = NumericArithmetic.round(numbers, type.scale(), RoundingRule.HALF_AWAY);
    if (!rounded.hasOneScale() || type.scale() < 0 || type.precision() > DataType.MAX_PRECISION) {
      return NumericArithmetic.map(rounded, number -> NumericLimits.coerce(number, type));
    }
    return NumericVector.of(NumericRangeChecks.require(rounded.unscaled(), type), rounded.scale());
  }

  private static Vector toIntegers(NumericVector numbers, DataType type) {
    NumericVector rounded = NumericArithmetic.round(numbers, 0, RoundingRule.HALF_AWAY);
    for (int row = 0; rounded.mayHaveExceptions() && row < rounded.size(); row++) {
      if (!rounded.isFinite(row)) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED, "cannot convert NaN or infinity to " + type);
      }
      if (rounded.isExceptional(row)) {
        throw NumericRangeChecks.outOfRange(type);
      }
    }
    return NumericRangeChecks.require(rounded.unscaled(), type);
  }

  private static DoubleVector toFloats(NumericVector numbers, DataType type) {
    int size = numbers.size();
    boolean single = type.equals(DataType.REAL);
    double[] doubles = numbers.arena().doubles(size);
    // The quotient of two exact doubles is rounded correctly.
    if (!single
        && numbers.hasOneScale()
        && numbers.scale() <= DoubleDouble.MOST_PLACES
        && numbers.unscaled() instanceof LongVector narrow
        && Int64Arithmetic.within(narrow, -MAX_EXACT_DOUBLE, MAX_EXACT_DOUBLE)) {
      long[] values = narrow.values();
      double unit = DoubleDouble.powerOfTen(numbers.scale());
      for (int i = 0; i < size; i++) {
        doubles[i] = (double) values[i] / unit;
      }
    } else {
      for (int i = 0; i < size; i++) {
        doubles[i] = toFloat(numbers.number(i), single);
      }
    }
    return new DoubleVector(doubles, null, size, numbers.arena());
  }

  private static double toFloat(Value number, boolean single) {
    if (!(number instanceof Value.Exact(BigDecimal exact))) {
      return NumericMath.standIn(number);
    }
    double nearest = single ? exact.floatValue() : exact.doubleValue();
    if (nearest == 0 && exact.signum() != 0) {
      throw DoubleArithmetic.outOfRange("underflow");
    }
    return DoubleArithmetic.finite(nearest, 0);
  }

  /** Rounds DOUBLEs to a declared scale, unless their 15 digits might round otherwise. */
  private static Optional<NumericVector> roundedAtOnce(DoubleVector reals, DataType type) {
    if (type.precision() == 0 || type.scale() < 0 || type.scale() > DoubleDouble.MOST_PLACES) {
      return Optional.empty();
    }
    double unit = DoubleDouble.powerOfTen(type.scale());
    long[] unscaled = new long[reals.size()];
    for (int row = 0; row < unscaled.length; row++) {
      double scaled = reals.values()[row] * unit;
      double nearest = Math.rint(scaled);
      if (!(Math.abs(scaled) < 1e13)) {
        return Optional.empty();
      }
      // Below 1e13, cutting to 15 digits first moves a value by 0.005 at most.
      unscaled[row] =
          Math.abs(scaled - nearest) < 0.49
              ? (long) nearest
              : coerce(
                      ofFloats(DoubleVector.of(reals.values()[row]), DIGITS_OF_DOUBLE),
                      NumericType.of(DataType.MAX_PRECISION, type.scale()))
                  .low()[0];
    }
    return Optional.of(NumericVector.of(LongVector.of(unscaled), type.scale()));
  }

  /** Keeps so many significant digits, as PostgreSQL does, but no trailing zeros. */
  private static NumericVector ofFloats(DoubleVector reals, int digits) {
    NumericVectorBuilder out = new NumericVectorBuilder(reals.size());
    MathContext significant = new MathContext(digits, RoundingMode.HALF_EVEN);
    for (int row = 0; row < reals.size(); row++) {
      double value = reals.values()[row];
      if (!Double.isFinite(value)) {
        out.append(new Value.Real(value));
      } else if (!appendQuickly(value, digits, out)) {
        out.append(NumericLimits.require(new BigDecimal(value, significant).stripTrailingZeros()));
      }
    }
    return out.build();
  }

  /** Returns false, and appends nothing, for an extreme value or one that is too close to call. */
  private static boolean appendQuickly(double value, int digits, NumericVectorBuilder out) {
    double magnitude = Math.abs(value);
    if (magnitude < POWERS[digits] && value == Math.rint(value)) {
      out.append((long) value, 0);
      return true;
    }
    // The binary exponent gives the decimal one, or one less.
    int scale = digits - 1 - ((Math.getExponent(value) * 1233) >> 12);
    if (scale < 1 || scale > DoubleDouble.MOST_PLACES) {
      return false;
    }
    scale -= magnitude * DoubleDouble.powerOfTen(scale) >= POWERS[digits] ? 1 : 0;
    double unit = DoubleDouble.powerOfTen(scale);
    double nearest = Math.rint(value * unit);
    if (Math.abs(Math.fma(value, unit, -nearest)) >= 0.5) {
      return false;
    }
    long unscaled = (long) nearest;
    for (; scale >= 4 && unscaled % 10_000 == 0; scale -= 4) {
      unscaled /= 10_000;
    }
    for (; scale >= 1 && unscaled % 10 == 0; scale--) {
      unscaled /= 10;
    }
    out.append(unscaled, scale);
    return true;
  }
}
