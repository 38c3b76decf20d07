package io.stowage.columns.number;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.NumericLimits;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.UnaryOperator;

/**
 * Arithmetic on single NUMERICs, with the digits and the scales of PostgreSQL 15. A NUMERIC is a
 * {@link Value.Exact}, or a {@link Value.Real} for NaN and the infinities.
 *
 * <p>Those three behave as they do among doubles. Beside one of them only the sign of a finite
 * number matters, so it stands in as -1, 0 or 1.
 */
public final class NumericMath {
  static final Value NAN = new Value.Real(Double.NaN);
  static final Value ZERO = new Value.Exact(BigDecimal.ZERO);

  private NumericMath() {}

  public static Value add(Value a, Value b) {
    return combine(a, b, BigDecimal::add, Double::sum);
  }

  public static Value subtract(Value a, Value b) {
    return combine(a, b, BigDecimal::subtract, (x, y) -> x - y);
  }

  public static Value multiply(Value a, Value b) {
    return combine(a, b, BigDecimal::multiply, (x, y) -> x * y);
  }

  public static Value divide(Value a, Value b) {
    requireDivisor(a, b);
    return combine(a, b, NumericMath::quotient, (x, y) -> x / y);
  }

  /** The quotient without its fraction. */
  public static Value wholeQuotient(Value a, Value b) {
    requireDivisor(a, b);
    return combine(a, b, (x, y) -> x.divide(y, 0, RoundingMode.DOWN), (x, y) -> x / y);
  }

  public static Value modulo(Value a, Value b) {
    requireDivisor(a, b);
    if (a instanceof Value.Exact && Double.isInfinite(standIn(b))) {
      return a;
    }
    return combine(
        a, b, (x, y) -> x.subtract(y.multiply(x.divide(y, 0, RoundingMode.DOWN))), (x, y) -> x % y);
  }

  public static Value negate(Value number) {
    return number instanceof Value.Exact(BigDecimal x) ? of(x.negate()) : of(-standIn(number));
  }

  public static Value abs(Value number) {
    return standIn(number) < 0 ? negate(number) : number;
  }

  public static Value sign(Value number) {
    return of(Math.signum(standIn(number)));
  }

  /** The result has just so many places, or none if they are negative. */
  public static Value round(Value number, long places, RoundingRule rounding) {
    int scale = Math.clamp(places, -NumericLimits.MOST_DIGITS - 1, NumericLimits.MOST_DIGITS + 1);
    return ifFinite(number, x -> x.setScale(scale, rounding.mode));
  }

  /** Drops trailing zeros, as long as more than so many places are left. */
  public static Value trimScale(Value number, int fewestPlaces) {
    return ifFinite(
        number,
        x ->
            x.setScale(
                Math.max(x.stripTrailingZeros().scale(), Math.min(fewestPlaces, x.scale()))));
  }

  /**
   * The variance of so many numbers with this sum and this sum of squares.
   *
   * @param freedom the count, or one less for a sample
   */
  public static Value variance(Value sum, Value squares, long count, long freedom) {
    if (!(sum instanceof Value.Exact(BigDecimal s)
        && squares instanceof Value.Exact(BigDecimal q))) {
      return NAN;
    }
    BigDecimal n = BigDecimal.valueOf(count);
    BigDecimal spread = n.multiply(q).subtract(s.multiply(s));
    return spread.signum() <= 0
        ? ZERO
        : of(quotient(spread, n.multiply(BigDecimal.valueOf(freedom))));
  }

  /** The standard deviation, which has the places of its variance. */
  public static Value deviation(Value variance) {
    return ifFinite(variance, x -> NumericPowers.sqrt(x, x.scale()));
  }

  /** Bucket 0 is before the first bound, and the one after the last from the second bound on. */
  public static long widthBucket(Value number, Value first, Value last, long count) {
    int direction = Integer.signum(Value.compare(last, first));
    if (count <= 0 || direction == 0 || number.equals(NAN) || !isFinite(first) || !isFinite(last)) {
      throw new StowageException(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET,
          "width_bucket needs a number, two different finite bounds and a count above zero");
    }
    if (Value.compare(number, first) * direction < 0) {
      return 0;
    }
    if (Value.compare(number, last) * direction >= 0) {
      return count + 1;
    }
    if (number instanceof Value.Real(double real)) {
      return (long)
          ((double) count * (real - standIn(first)) / (standIn(last) - standIn(first)) + 1);
    }
    Value offset = multiply(subtract(number, first), of(BigDecimal.valueOf(count)));
    return ((Value.Exact) divide(offset, subtract(last, first))).value().longValue() + 1;
  }

  static Value of(BigDecimal number) {
    return new Value.Exact(NumericLimits.require(number));
  }

  /** NaN, an infinity or a whole number. */
  static Value of(double number) {
    return Double.isFinite(number) ? of(BigDecimal.valueOf((long) number)) : new Value.Real(number);
  }

  /** The sign of a finite number, and any other as it is. */
  static double standIn(Value number) {
    return number instanceof Value.Exact(BigDecimal x) ? x.signum() : ((Value.Real) number).value();
  }

  private static BigDecimal quotient(BigDecimal a, BigDecimal b) {
    int scale =
        NumericScales.ofQuotient(
            NumericScales.leadingGroup(a),
            NumericScales.leadingGroup(b),
            Math.max(a.scale(), b.scale()));
    return a.divide(b, scale, RoundingMode.HALF_UP);
  }

  private static void requireDivisor(Value dividend, Value divisor) {
    if (standIn(divisor) == 0 && !dividend.equals(NAN)) {
      throw NumericRangeChecks.divisionByZero();
    }
  }

  private static Value combine(
      Value a, Value b, BinaryOperator<BigDecimal> finite, DoubleBinaryOperator otherwise) {
    return a instanceof Value.Exact(BigDecimal x) && b instanceof Value.Exact(BigDecimal y)
        ? of(finite.apply(x, y))
        : of(otherwise.applyAsDouble(standIn(a), standIn(b)));
  }

  private static Value ifFinite(Value number, UnaryOperator<BigDecimal> function) {
    return number instanceof Value.Exact(BigDecimal x) ? of(function.apply(x)) : number;
  }

  private static boolean isFinite(Value number) {
    return Double.isFinite(standIn(number));
  }
}
