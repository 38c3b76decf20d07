package io.stowage.columns.number;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.NumericVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.Value;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Arithmetic on vectors of NUMERICs without NULLs. {@link NumericMath} says what the results are.
 * Each operation takes the first of three ways that works:
 *
 * <ol>
 *   <li>one loop over 64 or 128 bits for the whole vector, if no row is exceptional;
 *   <li>a {@link DecimalRegister} for each row that fits 128 bits;
 *   <li>{@link NumericMath} for the other rows, and for those that fail.
 * </ol>
 */
public final class NumericArithmetic {
  private static final long SHORT_DIVIDEND = 1_000_000_000_000_000L;
  private static final int LARGEST_MULTIPLIED_EXPONENT = 4;

  /** Appends a function's value for a positive number, or returns false. */
  private interface QuickFunction {
    boolean append(long unscaled, int scale, NumericVectorBuilder out);
  }

  private NumericArithmetic() {}

  public static NumericVector add(NumericVector a, NumericVector b) {
    return aligned(a, b, UnscaledDecimalArithmetic::add)
        .orElseGet(() -> byRow(a, b, DecimalRegister::add, NumericMath::add));
  }

  public static NumericVector subtract(NumericVector a, NumericVector b) {
    return aligned(a, b, UnscaledDecimalArithmetic::subtract)
        .orElseGet(() -> byRow(a, b, (x, y) -> y.negate() && x.add(y), NumericMath::subtract));
  }

  public static NumericVector multiply(NumericVector a, NumericVector b) {
    int scale = a.greatestScale() + b.greatestScale();
    if (a.mayHaveExceptions() || b.mayHaveExceptions() || scale > NumericVector.MAX_INLINE_SCALE) {
      return byRow(a, b, DecimalRegister::multiply, NumericMath::multiply);
    }
    byte[] scales = a.hasOneScale() && b.hasOneScale() ? null : sumsOfScales(a, b);
    if (scales != null && a.isAligned() && b.isAligned()) {
      LongVector x = a.alignedAt(a.greatestScale());
      LongVector y = b.alignedAt(b.greatestScale());
      if (x != null
          && y != null
          && Int64Arithmetic.multiply(x, y).orElse(null) instanceof LongVector products) {
        return NumericVector.ofAligned(products, scale, scales);
      }
    }
    return UnscaledDecimalArithmetic.multiply(a.unscaled(), b.unscaled())
        .map(
            products ->
                scales == null
                    ? NumericVector.of(products, scale)
                    : NumericVector.of(products, scales))
        .orElseGet(() -> byRow(a, b, DecimalRegister::multiply, NumericMath::multiply));
  }

  private static byte[] sumsOfScales(NumericVector a, NumericVector b) {
    byte[] scales = Arrays.copyOf(a.scaleOfEachRow(), a.size());
    byte[] others = b.scaleOfEachRow();
    for (int i = 0; i < scales.length; i++) {
      scales[i] = (byte) (scales[i] + others[i]);
    }
    return scales;
  }

  private static byte[] greaterScales(NumericVector a, NumericVector b) {
    if (a.greatestScale() == 0 || b.greatestScale() == 0) {
      return (a.greatestScale() == 0 ? b : a).scaleOfEachRow();
    }
    byte[] scales = Arrays.copyOf(a.scaleOfEachRow(), a.size());
    byte[] others = b.scaleOfEachRow();
    for (int i = 0; i < scales.length; i++) {
      scales[i] = (byte) Math.max(scales[i], others[i]);
    }
    return scales;
  }

  public static NumericVector divide(NumericVector a, NumericVector b) {
    return ShortDivision.divide(a, b)
        .orElseGet(() -> byRow(a, b, DecimalRegister::divide, NumericMath::divide));
  }

  /**
   * {@code round(a / b, places)}, for places that are not negative. A quotient has 16 digits or
   * more, so that of a dividend with fewer cannot come so close to a tie that rounding it twice
   * would differ from rounding it once.
   */
  public static NumericVector roundedQuotient(NumericVector a, NumericVector b, int places) {
    if (a.isNarrow() && b.isNarrow() && !UnscaledDecimalArithmetic.hasZero(b.unscaled())) {
      int scale = Math.max(a.scale(), b.scale() + places);
      if (atScale(a, scale, RoundingRule.HALF_AWAY).orElse(null) instanceof LongVector x
          && atScale(b, scale - places, RoundingRule.HALF_AWAY).orElse(null) instanceof LongVector y
          && Int64Arithmetic.within(x, -SHORT_DIVIDEND, SHORT_DIVIDEND)) {
        return NumericVector.of(
            Int64Arithmetic.divide(x, y, RoundingRule.HALF_AWAY).orElseThrow(), places);
      }
    }
    return round(divide(a, b), places, RoundingRule.HALF_AWAY);
  }

  /** A small constant power is a product, which is then rounded as a power is. */
  public static NumericVector power(NumericVector bases, NumericVector exponents) {
    long exponent = exponents.isNarrow() && exponents.scale() == 0 ? exponents.low()[0] : 0;
    if (!bases.hasOneScale()
        || exponent < 1
        || exponent > LARGEST_MULTIPLIED_EXPONENT
        || !isConstant(exponents.low(), exponents.size())) {
      return combine(bases, exponents, NumericPowers::power);
    }
    NumericVector product = bases;
    for (int factors = 1; factors < exponent; factors++) {
      product = multiply(product, bases);
    }
    return round(product, NumericScales.forExponent(0, bases.scale()), RoundingRule.HALF_AWAY);
  }

  public static NumericVector sqrt(NumericVector numbers) {
    return byDoubleDouble(
        numbers,
        (unscaled, scale, out) ->
            DoubleDouble.of(unscaled, scale)
                .sqrt()
                .appendRounded(NumericScales.ofRoot(unscaled, scale), 0, out),
        NumericPowers::sqrt);
  }

  public static NumericVector ln(NumericVector numbers) {
    return byDoubleDouble(
        numbers,
        (unscaled, scale, out) -> {
          DoubleDouble ln = Logarithms.quickLn(DoubleDouble.of(unscaled, scale));
          // Near 0.1 and 10, the scale depends on just how PostgreSQL estimates the logarithm.
          double size = Math.abs(ln.high());
          return size > 0.11
              && Math.abs(size - 10) > 0.01
              && ln.appendRounded(
                  NumericScales.forExponent(size < 10 ? 0 : 1, scale), Logarithms.QUICK_ERROR, out);
        },
        NumericPowers::ln);
  }

  public static NumericVector wholeQuotient(NumericVector a, NumericVector b) {
    return atCommonScale(
            a,
            b,
            Math.max(a.greatestScale(), b.greatestScale()),
            withoutZeroDivisors(
                (x, y) -> UnscaledDecimalArithmetic.divide(x, y, RoundingRule.TOWARD_ZERO)))
        .map(quotients -> NumericVector.of(quotients, 0))
        .orElseGet(() -> combine(a, b, NumericMath::wholeQuotient));
  }

  public static NumericVector modulo(NumericVector a, NumericVector b) {
    return aligned(a, b, withoutZeroDivisors(UnscaledDecimalArithmetic::remainder))
        .orElseGet(() -> combine(a, b, NumericMath::modulo));
  }

  public static NumericVector negate(NumericVector numbers) {
    return subtract(NumericVector.of(LongVector.constant(0, numbers.size()), 0), numbers);
  }

  public static NumericVector abs(NumericVector numbers) {
    return numbers.hasOneScale()
        ? multiply(numbers, sign(numbers))
        : byRow(numbers, DecimalRegister::abs, NumericMath::abs);
  }

  public static NumericVector sign(NumericVector numbers) {
    return numbers.mayHaveExceptions()
        ? map(numbers, NumericMath::sign)
        : NumericVector.of(UnscaledDecimalArithmetic.signs(numbers.unscaled()), 0);
  }

  public static NumericVector round(NumericVector numbers, long places, RoundingRule rounding) {
    Optional<NumericVector> atOnce =
        0 <= places && places <= NumericVector.MAX_INLINE_SCALE
            ? atScale(numbers, (int) places, rounding)
                .map(unscaled -> NumericVector.of(unscaled, (int) places))
            : Optional.empty();
    return atOnce.orElseGet(
        () ->
            byRow(
                numbers,
                x -> x.round(places, rounding),
                x -> NumericMath.round(x, places, rounding)));
  }

  /** Rounds each row to its own number of places. */
  public static NumericVector round(NumericVector numbers, long[] places, RoundingRule rounding) {
    return isConstant(places, numbers.size())
        ? round(numbers, places[0], rounding)
        : generate(numbers.size(), i -> NumericMath.round(numbers.number(i), places[i], rounding));
  }

  /** Drops trailing zeros, as long as more than so many places are left. */
  public static NumericVector trimScale(NumericVector numbers, int fewestPlaces) {
    return byRow(
        numbers, x -> x.trimScale(fewestPlaces), x -> NumericMath.trimScale(x, fewestPlaces));
  }

  public static NumericVector map(NumericVector numbers, UnaryOperator<Value> function) {
    return generate(numbers.size(), row -> function.apply(numbers.number(row)));
  }

  public static NumericVector combine(
      NumericVector a, NumericVector b, BinaryOperator<Value> function) {
    return generate(a.size(), row -> function.apply(a.number(row), b.number(row)));
  }

  public static NumericVector generate(int size, IntFunction<Value> valueOfRow) {
    NumericVectorBuilder out = new NumericVectorBuilder(size);
    for (int row = 0; row < size; row++) {
      RowSizeAndCancellationGuard.checkCancelled();
      out.append(valueOfRow.apply(row));
    }
    return out.build();
  }

  /** Applies an operation on whole numbers at the greater of each row's two scales. */
  private static Optional<NumericVector> aligned(
      NumericVector a, NumericVector b, BiFunction<Vector, Vector, Optional<Vector>> operation) {
    int scale = Math.max(a.greatestScale(), b.greatestScale());
    Optional<Vector> results = atCommonScale(a, b, scale, operation);
    if ((a.hasOneScale() && a.scale() == scale) || (b.hasOneScale() && b.scale() == scale)) {
      return results.map(unscaled -> NumericVector.of(unscaled, scale));
    }
    return results
        .filter(LongVector.class::isInstance)
        .map(values -> NumericVector.ofAligned((LongVector) values, scale, greaterScales(a, b)));
  }

  private static Optional<Vector> atCommonScale(
      NumericVector a,
      NumericVector b,
      int scale,
      BiFunction<Vector, Vector, Optional<Vector>> operation) {
    return atScale(a, scale, RoundingRule.HALF_AWAY)
        .flatMap(
            x -> atScale(b, scale, RoundingRule.HALF_AWAY).flatMap(y -> operation.apply(x, y)));
  }

  private static Optional<Vector> atScale(NumericVector numbers, int scale, RoundingRule rounding) {
    int common = numbers.greatestScale();
    Optional<Vector> unscaled =
        numbers.hasOneScale()
            ? Optional.of(numbers.unscaled())
            : Optional.ofNullable(numbers.alignedAt(common));
    return unscaled.flatMap(
        values -> UnscaledDecimalArithmetic.shift(values, scale - common, rounding));
  }

  private static BiFunction<Vector, Vector, Optional<Vector>> withoutZeroDivisors(
      BiFunction<Vector, Vector, Optional<Vector>> division) {
    return (a, b) -> UnscaledDecimalArithmetic.hasZero(b) ? Optional.empty() : division.apply(a, b);
  }

  private static NumericVector byRow(
      NumericVector numbers, Predicate<DecimalRegister> quick, UnaryOperator<Value> general) {
    NumericVectorBuilder out = new NumericVectorBuilder(numbers.size());
    DecimalRegister x = new DecimalRegister();
    for (int row = 0; row < numbers.size(); row++) {
      if (!(x.tryLoad(numbers, row) && quick.test(x) && x.appendTo(out))) {
        out.append(general.apply(numbers.number(row)));
      }
    }
    return out.build();
  }

  private static NumericVector byRow(
      NumericVector a,
      NumericVector b,
      BiPredicate<DecimalRegister, DecimalRegister> quick,
      BinaryOperator<Value> general) {
    NumericVectorBuilder out = new NumericVectorBuilder(a.size());
    DecimalRegister x = new DecimalRegister();
    DecimalRegister y = new DecimalRegister();
    for (int row = 0; row < a.size(); row++) {
      if (!(x.tryLoad(a, row) && y.tryLoad(b, row) && quick.test(x, y) && x.appendTo(out))) {
        out.append(general.apply(a.number(row), b.number(row)));
      }
    }
    return out.build();
  }

  private static NumericVector byDoubleDouble(
      NumericVector numbers, QuickFunction quick, UnaryOperator<Value> general) {
    NumericVectorBuilder out = new NumericVectorBuilder(numbers.size());
    long[] unscaled = numbers.low();
    for (int row = 0; row < numbers.size(); row++) {
      int scale = numbers.scale(row);
      boolean isShort =
          numbers.high(row) == 0 && unscaled[row] > 0 && scale <= DoubleDouble.MOST_PLACES;
      if (!(isShort && quick.append(unscaled[row], scale, out))) {
        RowSizeAndCancellationGuard.checkCancelled();
        out.append(general.apply(numbers.number(row)));
      }
    }
    return out.build();
  }

  private static boolean isConstant(long[] values, int size) {
    return size == 0 || Arrays.equals(values, 0, size - 1, values, 1, size);
  }
}
