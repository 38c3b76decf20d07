package io.stowage.columns.number;

import static io.stowage.columns.vector.Int128Vector.widen;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import java.math.BigDecimal;
import java.util.Optional;

/**
 * Arithmetic on unscaled DECIMAL values, in 64 bits if possible and otherwise in 128. If that
 * overflows too, the result is empty and the caller falls back to BigDecimal.
 */
final class UnscaledDecimalArithmetic {
  static final int LONG_DIGITS = 18;

  /** Row {@code n} holds ten to the power of {@code n}. */
  static final Int128Vector POWERS = powers();

  private UnscaledDecimalArithmetic() {}

  static Optional<Vector> add(Vector a, Vector b) {
    Optional<Vector> narrow =
        a instanceof LongVector x && b instanceof LongVector y
            ? Int64Arithmetic.add(x, y)
            : Optional.empty();
    return narrow.or(() -> Int128Arithmetic.add(widen(a), widen(b)));
  }

  static Optional<Vector> subtract(Vector a, Vector b) {
    Optional<Vector> narrow =
        a instanceof LongVector x && b instanceof LongVector y
            ? Int64Arithmetic.subtract(x, y)
            : Optional.empty();
    return narrow.or(() -> Int128Arithmetic.subtract(widen(a), widen(b)));
  }

  static Optional<Vector> multiply(Vector a, Vector b) {
    if (a instanceof LongVector x && b instanceof LongVector y) {
      return Int64Arithmetic.multiply(x, y)
          .or(() -> Optional.of(Int128Arithmetic.multiply(x.values(), y.values(), a.size())));
    }
    return Int128Arithmetic.multiply(widen(a), widen(b));
  }

  /** No divisor may be zero. */
  static Optional<Vector> divide(Vector a, Vector b, RoundingRule rounding) {
    if (!(b instanceof LongVector divisors)) {
      return Optional.empty();
    }
    Optional<Vector> narrow =
        a instanceof LongVector x
            ? Int64Arithmetic.divide(x, divisors, rounding)
            : Optional.empty();
    return narrow.or(() -> Int128Arithmetic.divide(widen(a), divisors.values(), rounding));
  }

  /** No divisor may be zero. */
  static Optional<Vector> remainder(Vector a, Vector b) {
    if (a instanceof LongVector x && b instanceof LongVector y) {
      return Optional.of(Int64Arithmetic.remainder(x, y));
    }
    return divide(a, b, RoundingRule.TOWARD_ZERO)
        .flatMap(quotient -> multiply(quotient, b))
        .flatMap(multiple -> subtract(a, multiple));
  }

  /** Multiplies by ten to the power of {@code digits}, which may be negative. */
  static Optional<Vector> shift(Vector values, int digits, RoundingRule rounding) {
    if (digits == 0) {
      return Optional.of(values);
    }
    if (Math.abs(digits) > DataType.MAX_PRECISION) {
      return Optional.empty();
    }
    if (digits < 0) {
      return divide(values, power(-digits, values.size()), rounding);
    }
    return multiply(values, power(digits, values.size()));
  }

  /** -1, 0 or 1 for each row. */
  static LongVector signs(Vector values) {
    if (values instanceof LongVector longs) {
      long[] numbers = longs.values();
      int[] codes = longs.arena().ints(longs.size());
      for (int i = 0; i < longs.size(); i++) {
        codes[i] = Long.signum(numbers[i]) + 1;
      }
      return LongVector.coded(codes, -1, 1, 2, null, longs.size(), longs.arena());
    }
    Int128Vector wide = widen(values);
    return LongVector.generate(
        wide.size(), i -> (wide.high()[i] | wide.low()[i]) == 0 ? 0 : wide.high()[i] >> 63 | 1);
  }

  static boolean hasZero(Vector values) {
    if (values instanceof LongVector longs && (longs.min() > 0 || longs.max() < 0)) {
      return false;
    }
    long[] numbers = (values instanceof LongVector narrow ? narrow : signs(values)).values();
    for (int i = 0; i < values.size(); i++) {
      if (numbers[i] == 0) {
        return true;
      }
    }
    return false;
  }

  private static Vector power(int digits, int size) {
    return digits <= LONG_DIGITS
        ? LongVector.constant(POWERS.low()[digits], size)
        : POWERS.slice(digits, digits + 1).narrow().repeat(0, size);
  }

  private static Int128Vector powers() {
    NumericVectorBuilder powers = new NumericVectorBuilder(DataType.MAX_PRECISION + 1);
    for (int digits = 0; digits <= DataType.MAX_PRECISION; digits++) {
      powers.append(BigDecimal.TEN.pow(digits));
    }
    return widen(powers.build().unscaled());
  }
}
