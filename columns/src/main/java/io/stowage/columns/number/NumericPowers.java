package io.stowage.columns.number;

import static io.stowage.columns.number.NumericMath.standIn;

import io.stowage.model.type.NumericLimits;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * Roots, powers and logarithms of single NUMERICs, as {@link NumericMath} has the rest. They have
 * the domains, and so the errors, of the same functions of doubles.
 */
public final class NumericPowers {
  /** Beyond this natural logarithm a result is too large, or rounds to zero at every scale. */
  private static final double LARGEST_LN = 6000;

  /** The digits that are carried beyond those of the result. */
  private static final int GUARD_DIGITS = 8;

  /** {@link BigDecimal#pow} takes no more. */
  private static final int LARGEST_DIRECT_EXPONENT = 999_999_999;

  private NumericPowers() {}

  public static Value sqrt(Value number) {
    double ofStandIn = CheckedDoubleMath.sqrt(standIn(number));
    return number instanceof Value.Exact(BigDecimal x)
        ? NumericMath.of(sqrt(x, NumericScales.ofRoot(x)))
        : NumericMath.of(ofStandIn);
  }

  public static Value exp(Value number) {
    if (!(number instanceof Value.Exact(BigDecimal x))) {
      return NumericMath.of(StrictMath.exp(standIn(number)));
    }
    return NumericMath.of(exp(x, NumericScales.forExponent(exponentOfExp(x), x.scale())));
  }

  public static Value ln(Value number) {
    double ofStandIn = CheckedDoubleMath.ln(standIn(number));
    return number instanceof Value.Exact(BigDecimal x)
        ? NumericMath.of(
            Logarithms.ln(x, NumericScales.forExponent(NumericScales.exponentOfLn(x), x.scale())))
        : NumericMath.of(ofStandIn);
  }

  public static Value log(Value base, Value number) {
    if (base.equals(NumericMath.NAN) || number.equals(NumericMath.NAN)) {
      return NumericMath.NAN;
    }
    double ofStandIns = CheckedDoubleMath.ln(standIn(number)) / CheckedDoubleMath.ln(standIn(base));
    if (!(base instanceof Value.Exact(BigDecimal b)
        && number instanceof Value.Exact(BigDecimal x))) {
      return NumericMath.of(ofStandIns);
    }
    if (b.compareTo(BigDecimal.ONE) == 0) {
      throw NumericRangeChecks.divisionByZero();
    }
    int exponent = NumericScales.exponentOfLn(x) - NumericScales.exponentOfLn(b);
    return NumericMath.of(
        Logarithms.log(b, x, NumericScales.forExponent(exponent, Math.max(b.scale(), x.scale()))));
  }

  public static Value power(Value base, Value exponent) {
    // This raises the errors, and its sign is the result's.
    double ofStandIns = CheckedDoubleMath.power(asBase(base), asExponent(exponent));
    if (!(base instanceof Value.Exact(BigDecimal b)
        && exponent instanceof Value.Exact(BigDecimal e))) {
      return NumericMath.of(ofStandIns);
    }
    BigDecimal magnitude =
        isWhole(e) && e.toBigInteger().bitLength() < Integer.SIZE
            ? wholePower(b.abs(), e.intValue())
            : anyPower(b.abs(), e);
    return NumericMath.of(ofStandIns < 0 ? magnitude.negate() : magnitude);
  }

  /** Of a number that is not negative. */
  static BigDecimal sqrt(BigDecimal number, int scale) {
    return DoubleDouble.of(number)
        .flatMap(x -> x.sqrt().rounded(scale, 0))
        .orElseGet(
            () -> {
              BigInteger root = number.movePointRight(2 * (scale + 1)).toBigInteger().sqrt();
              return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
            });
  }

  /** Its scale does not depend on its size, so {@code 10.0 ^ -20} is 0.0000000000000000. */
  private static BigDecimal wholePower(BigDecimal base, int exponent) {
    int scale = NumericScales.forExponent(0, base.scale());
    if (exponent == 0 || base.signum() == 0) {
      return BigDecimal.valueOf(exponent == 0 ? 1 : 0).setScale(scale);
    }
    double wholeDigits = exponent * roughLog10(base);
    if (wholeDigits > NumericLimits.MOST_DIGITS + 1) {
      throw NumericLimits.overflow();
    }
    if (wholeDigits + 2 < -scale) {
      return BigDecimal.valueOf(0, scale);
    }
    int digits = Math.max(scale + (int) wholeDigits, 0) + 2 * GUARD_DIGITS;
    if (Math.abs((long) exponent) > LARGEST_DIRECT_EXPONENT) {
      return exp(
          Logarithms.ln(base, digits + GUARD_DIGITS).multiply(new BigDecimal(exponent)), scale);
    }
    return base.pow(exponent, new MathContext(digits)).setScale(scale, RoundingMode.HALF_UP);
  }

  /** Its scale follows from a first guess of its logarithm, to eight digits. */
  private static BigDecimal anyPower(BigDecimal base, BigDecimal exponent) {
    if (base.signum() == 0) {
      return BigDecimal.valueOf(0, NumericScales.forExponent(0, 0));
    }
    int lnPlaces = GUARD_DIGITS - NumericScales.exponentOfLn(base);
    BigDecimal guess = lnOfPower(base, exponent, lnPlaces);
    int digits = exponentOfExp(guess);
    int scale = NumericScales.forExponent(digits, Math.max(base.scale(), exponent.scale()));
    if (Math.abs(guess.doubleValue()) > LARGEST_LN) {
      return exp(guess, scale);
    }
    return Logarithms.quickPower(base, exponent, scale)
        .orElseGet(
            () -> exp(lnOfPower(base, exponent, lnPlaces + Math.max(scale + digits, 0)), scale));
  }

  private static BigDecimal lnOfPower(BigDecimal base, BigDecimal exponent, int places) {
    return Logarithms.ln(base, places).multiply(exponent).setScale(places, RoundingMode.HALF_UP);
  }

  private static BigDecimal exp(BigDecimal number, int scale) {
    double roughly = number.doubleValue();
    if (roughly * NumericScales.LOG10_OF_E > NumericLimits.MOST_DIGITS + 1) {
      throw NumericLimits.overflow();
    }
    return roughly < -LARGEST_LN ? BigDecimal.valueOf(0, scale) : Logarithms.exp(number, scale);
  }

  private static int exponentOfExp(BigDecimal number) {
    return (int)
        (Math.clamp(number.doubleValue(), -LARGEST_LN, LARGEST_LN) * NumericScales.LOG10_OF_E);
  }

  private static double roughLog10(BigDecimal number) {
    int exponent = number.precision() - number.scale();
    return exponent + StrictMath.log10(number.scaleByPowerOfTen(-exponent).doubleValue());
  }

  /** A double with the same sign, whose magnitude is on the same side of 1. */
  private static double asBase(Value number) {
    return number instanceof Value.Exact(BigDecimal x)
        ? Math.scalb((double) x.signum(), x.abs().compareTo(BigDecimal.ONE))
        : standIn(number);
  }

  /** A double with the same sign, which is a fraction, odd or even where the number is. */
  private static double asExponent(Value number) {
    return number instanceof Value.Exact(BigDecimal x)
        ? x.signum() * (isWhole(x) ? x.toBigInteger().testBit(0) ? 1 : 2 : 0.5)
        : standIn(number);
  }

  private static boolean isWhole(BigDecimal number) {
    return number.stripTrailingZeros().scale() <= 0;
  }
}
