package io.stowage.columns.number;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.Int128VectorBuilder;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.IntFunction;

/**
 * Exact arithmetic on a vector of integers or DECIMALs, which differ only in scale and range. Each
 * operation computes the exact result, rounds it once to the result type's scale, and checks it
 * against that type's range.
 */
public record DecimalArithmetic(Vector unscaled, int scale) {
  /**
   * Up to this magnitude a long is an exact double. So is a power of ten, and one division
   * therefore rounds correctly.
   */
  private static final long MAX_EXACT_DOUBLE = 1L << 53;

  /** Rounding to more places than this, either way, is like rounding to this many. */
  private static final int MAX_PLACES = 2 * DataType.MAX_PRECISION;

  /** A product that is rounded to so many places or more must keep its leading digits. */
  public static final int FINE_PLACES = 20;

  public static final int LEADING_DIGITS = 10;

  /** The places of the root of a number from 1 to 9,999. */
  public static final int ROOT_PLACES = 15;

  public Vector add(DecimalArithmetic other, DataType type) {
    return finish(
        aligned(other, type, UnscaledDecimalArithmetic::add), type, i -> at(i).add(other.at(i)));
  }

  public Vector subtract(DecimalArithmetic other, DataType type) {
    return finish(
        aligned(other, type, UnscaledDecimalArithmetic::subtract),
        type,
        i -> at(i).subtract(other.at(i)));
  }

  /** As {@link #multiply}, however few digits the rounding leaves. */
  public Vector roundedProduct(DecimalArithmetic other, DataType type) {
    Optional<Vector> products =
        UnscaledDecimalArithmetic.multiply(unscaled, other.unscaled)
            .flatMap(
                product ->
                    new DecimalArithmetic(product, scale + other.scale).atScale(type.scale()));
    return finish(products, type, i -> at(i).multiply(other.at(i)));
  }

  public Vector multiply(DecimalArithmetic other, DataType type) {
    Vector result = roundedProduct(other, type);
    if (type.scale() < scale + other.scale) {
      DecimalArithmetic rounded = new DecimalArithmetic(result, type.scale());
      requireNoUnderflow(other, rounded);
      requireLeadingDigits(other, rounded);
    }
    return result;
  }

  /** With fewer places than these, the product of two small shares would fail. */
  private void requireLeadingDigits(DecimalArithmetic other, DecimalArithmetic products) {
    for (int i = 0; products.scale >= FINE_PLACES && i < unscaled.size(); i++) {
      BigDecimal product = products.at(i);
      if (product.precision() < LEADING_DIGITS
          && product.compareTo(at(i).multiply(other.at(i))) != 0) {
        throw tooSmall(products.scale);
      }
    }
  }

  /** An integer quotient is truncated. */
  public Vector divide(DecimalArithmetic other, DataType type) {
    Vector result = roundedQuotient(other, type);
    requireNoUnderflow(other, new DecimalArithmetic(result, type.scale()));
    return result;
  }

  /** As {@link #divide}, but the rounding may make it 0. */
  public Vector roundedQuotient(DecimalArithmetic other, DataType type) {
    other.requireNoZero();
    RoundingRule rounding = type.isInteger() ? RoundingRule.TOWARD_ZERO : RoundingRule.HALF_AWAY;
    int dividendScale = Math.max(scale, other.scale + type.scale());
    Optional<Vector> divisors = other.atScale(dividendScale - type.scale());
    Optional<Vector> quotients =
        atScale(dividendScale)
            .flatMap(a -> divisors.flatMap(b -> UnscaledDecimalArithmetic.divide(a, b, rounding)));
    return finish(quotients, type, i -> at(i).divide(other.at(i), type.scale(), rounding.mode));
  }

  /**
   * PostgreSQL gives a tiny product or quotient as many places as it needs. One that would vanish
   * here is an error, unless it has so few places that the query must have asked for them.
   */
  private void requireNoUnderflow(DecimalArithmetic other, DecimalArithmetic results) {
    if (results.scale < DataType.FEWEST_ROUNDED_PLACES
        || !UnscaledDecimalArithmetic.hasZero(results.unscaled)) {
      return;
    }
    long[] left = UnscaledDecimalArithmetic.signs(unscaled).values();
    long[] right = UnscaledDecimalArithmetic.signs(other.unscaled).values();
    long[] result = UnscaledDecimalArithmetic.signs(results.unscaled).values();
    for (int i = 0; i < unscaled.size(); i++) {
      if (result[i] != left[i] * right[i]) {
        throw tooSmall(results.scale);
      }
    }
  }

  private static StowageException tooSmall(int places) {
    return new StowageException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "a product or quotient is too small for a DECIMAL with %d places; round it to fewer than %d, or cast an operand to DOUBLE"
            .formatted(places, DataType.FEWEST_ROUNDED_PLACES));
  }

  /**
   * PostgreSQL gives a root about 16 significant digits, counting its argument's in groups of four,
   * and at least the places that the argument shows.
   */
  public Vector sqrt(int shownPlaces, DataType type) {
    return generate(
        unscaled.size(),
        type,
        i -> {
          BigDecimal number = at(i).stripTrailingZeros();
          int groups = Math.floorDiv(number.precision() - number.scale() - 1, 4);
          int places = Math.max(ROOT_PLACES - 2 * groups, Math.max(shownPlaces, number.scale()));
          return DecimalPowers.sqrt(number, Math.max(places, 0));
        });
  }

  public Vector modulo(DecimalArithmetic other, DataType type) {
    other.requireNoZero();
    return finish(
        aligned(other, type, UnscaledDecimalArithmetic::remainder),
        type,
        i -> at(i).remainder(other.at(i)));
  }

  public Vector negate(DataType type) {
    return new DecimalArithmetic(LongVector.of(new long[unscaled.size()]), scale)
        .subtract(this, type);
  }

  public Vector abs(DataType type) {
    return roundedProduct(
        new DecimalArithmetic(UnscaledDecimalArithmetic.signs(unscaled), 0), type);
  }

  public Vector sign(DataType type) {
    return new DecimalArithmetic(UnscaledDecimalArithmetic.signs(unscaled), 0).to(type);
  }

  public Vector round(long places, RoundingRule rounding, DataType type) {
    int kept = Math.clamp(places, -MAX_PLACES, scale);
    Optional<Vector> rounded =
        UnscaledDecimalArithmetic.shift(unscaled, kept - scale, rounding)
            .flatMap(values -> new DecimalArithmetic(values, kept).atScale(type.scale()));
    return finish(rounded, type, i -> at(i).setScale(kept, rounding.mode));
  }

  /** Rounds each row to its own number of places. */
  public Vector round(long[] places, RoundingRule rounding, DataType type) {
    if (Arrays.stream(places, 0, unscaled.size()).allMatch(each -> each == places[0])) {
      return round(places[0], rounding, type);
    }
    return generate(
        unscaled.size(),
        type,
        i -> at(i).setScale(Math.clamp(places[i], -MAX_PLACES, scale), rounding.mode));
  }

  /** Casts to an integer or DECIMAL type. */
  public Vector to(DataType type) {
    return finish(atScale(type.scale()), type, this::at);
  }

  public DoubleVector toDoubles() {
    int size = unscaled.size();
    if (unscaled instanceof LongVector narrow
        && (scale == 0
            || (scale <= UnscaledDecimalArithmetic.LONG_DIGITS
                && Int64Arithmetic.within(
                    narrow.values(), size, -MAX_EXACT_DOUBLE, MAX_EXACT_DOUBLE)))) {
      long[] values = narrow.values();
      double unit = (double) UnscaledDecimalArithmetic.POWERS.low()[scale];
      double[] doubles = new double[size];
      for (int i = 0; i < size; i++) {
        doubles[i] = (double) values[i] / unit;
      }
      return DoubleVector.of(doubles);
    }
    return DoubleVector.generate(size, i -> at(i).doubleValue());
  }

  /**
   * Rescales the values to a greater scale, for comparisons only. A value that would overflow every
   * DECIMAL is clamped to one just outside their range.
   */
  public Vector comparableAt(int greaterScale) {
    return atScale(greaterScale)
        .orElseGet(
            () -> {
              BigInteger beyond = UnscaledDecimalArithmetic.POWERS.unscaled(DataType.MAX_PRECISION);
              Int128VectorBuilder builder = new Int128VectorBuilder(unscaled.size());
              for (int i = 0; i < unscaled.size(); i++) {
                BigInteger value = at(i).setScale(greaterScale).unscaledValue();
                builder.append(value.min(beyond).max(beyond.negate()));
              }
              return builder.build();
            });
  }

  /**
   * Computes row by row in BigDecimal, for operations whose intermediate values do not fit 128
   * bits.
   */
  public static Vector generate(int size, DataType type, IntFunction<BigDecimal> valueOfRow) {
    Int128VectorBuilder builder = new Int128VectorBuilder(size);
    for (int i = 0; i < size; i++) {
      BigInteger value =
          valueOfRow.apply(i).setScale(type.scale(), RoundingMode.HALF_UP).unscaledValue();
      if (value.bitLength() >= 2 * Long.SIZE) {
        throw NumericRangeChecks.outOfRange(type);
      }
      builder.append(value);
    }
    return NumericRangeChecks.require(builder.build(), type);
  }

  private Vector finish(Optional<Vector> fast, DataType type, IntFunction<BigDecimal> slow) {
    return fast.isPresent()
        ? NumericRangeChecks.require(fast.get(), type)
        : generate(unscaled.size(), type, slow);
  }

  /** Applies an operation at the greater of the two scales. */
  private Optional<Vector> aligned(
      DecimalArithmetic other,
      DataType type,
      BiFunction<Vector, Vector, Optional<Vector>> operation) {
    int common = Math.max(scale, other.scale);
    return atScale(common)
        .flatMap(a -> other.atScale(common).flatMap(b -> operation.apply(a, b)))
        .flatMap(result -> new DecimalArithmetic(result, common).atScale(type.scale()));
  }

  private Optional<Vector> atScale(int newScale) {
    return UnscaledDecimalArithmetic.shift(unscaled, newScale - scale, RoundingRule.HALF_AWAY);
  }

  public BigDecimal at(int row) {
    return unscaled instanceof Int128Vector wide
        ? new BigDecimal(wide.unscaled(row), scale)
        : BigDecimal.valueOf(((LongVector) unscaled).values()[row], scale);
  }

  private void requireNoZero() {
    if (UnscaledDecimalArithmetic.hasZero(unscaled)) {
      throw NumericRangeChecks.divisionByZero();
    }
  }
}
