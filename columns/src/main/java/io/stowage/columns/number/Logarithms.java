package io.stowage.columns.number;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Logarithms and the exponential function, rounded to any number of places. They are summed as
 * series of big integers that count units of 2^-bits, unless a {@link DoubleDouble} is enough.
 */
final class Logarithms {
  private static final int GUARD_BITS = 64;

  /** The exponential's argument is halved so often, and its series then squared as often. */
  private static final int HALVINGS = 8;

  /** A bound on the error of {@link #quickLn}. */
  static final double QUICK_ERROR = 1e-27;

  private static final double LARGEST_QUICK_LN = 50;

  private static final int SHORT_SERIES = 500;

  private static final int TABLE_STEPS = 64;

  /** By their bits, which are a power of two. */
  private static final Map<Integer, Constants> CONSTANTS = new ConcurrentHashMap<>();

  /** Entry n is the logarithm of 1 + n / 64. */
  private static final DoubleDouble[] TABLE =
      IntStream.rangeClosed(TABLE_STEPS, 2 * TABLE_STEPS)
          .mapToObj(n -> slowLn(new BigDecimal(n / (double) TABLE_STEPS), 40))
          .map(DoubleDouble::nearest)
          .toArray(DoubleDouble[]::new);

  private static final DoubleDouble THIRD = DoubleDouble.of(1).dividedBy(DoubleDouble.of(3));

  private record Constants(BigInteger lnOfTwo, BigInteger lnOfTen) {}

  private Logarithms() {}

  /** Of a positive number. */
  static BigDecimal ln(BigDecimal number, int scale) {
    return quickLn(number)
        .flatMap(ln -> ln.rounded(scale, QUICK_ERROR))
        .orElseGet(() -> slowLn(number, scale));
  }

  /** Of positive numbers, to a base other than 1. */
  static BigDecimal log(BigDecimal base, BigDecimal number, int scale) {
    return quickLn(base)
        .flatMap(divisor -> quickLn(number).flatMap(ln -> quickQuotient(ln, divisor, scale)))
        .orElseGet(
            () -> {
              // A small divisor magnifies both errors, and its own twice.
              int bits = bitsFor(scale + 8 - 2 * Math.min(NumericScales.exponentOfLn(base), 0));
              return new BigDecimal(fixedLn(number, bits))
                  .divide(new BigDecimal(fixedLn(base, bits)), scale, RoundingMode.HALF_UP);
            });
  }

  /** Of a number from -10,000 to 10,000. */
  static BigDecimal exp(BigDecimal number, int scale) {
    return DoubleDouble.of(number)
        .flatMap(x -> quickExp(x, 0, scale))
        .orElseGet(() -> slowExp(number, scale));
  }

  /** Of a positive base. It is empty where that would take big integers. */
  static Optional<BigDecimal> quickPower(BigDecimal base, BigDecimal exponent, int scale) {
    return DoubleDouble.of(exponent)
        .flatMap(
            e ->
                quickLn(base)
                    .flatMap(ln -> quickExp(ln.times(e), Math.abs(e.high()) * QUICK_ERROR, scale)));
  }

  private static BigDecimal slowExp(BigDecimal number, int scale) {
    double roughly = number.doubleValue();
    int bits = bitsFor(scale + (int) Math.max(roughly * NumericScales.LOG10_OF_E, 0));
    int twos = (int) Math.rint(roughly / StrictMath.log(2));
    BigInteger rest =
        number
            .multiply(new BigDecimal(BigInteger.ONE.shiftLeft(bits)))
            .toBigInteger()
            .subtract(constants(bits).lnOfTwo().multiply(BigInteger.valueOf(twos)));
    BigInteger sum = BigInteger.ZERO;
    BigInteger term = BigInteger.ONE.shiftLeft(bits);
    for (int n = 1; term.signum() != 0; n++) {
      RowSizeAndCancellationGuard.checkCancelled();
      sum = sum.add(term);
      term = term.multiply(rest).shiftRight(bits + HALVINGS).divide(BigInteger.valueOf(n));
    }
    for (int i = 0; i < HALVINGS; i++) {
      sum = sum.multiply(sum).shiftRight(bits);
    }
    return decimal(sum, bits - twos, scale);
  }

  private static Optional<BigDecimal> quickQuotient(
      DoubleDouble dividend, DoubleDouble divisor, int scale) {
    DoubleDouble quotient = dividend.dividedBy(divisor);
    return quotient.rounded(
        scale, QUICK_ERROR * (1 + Math.abs(quotient.high())) / Math.abs(divisor.high()));
  }

  /** For m near c, ln m is ln c + 2 (z + z^3 / 3 + ...), where z is (m - c) / (m + c). */
  static DoubleDouble quickLn(DoubleDouble x) {
    int twos = Math.getExponent(x.high());
    DoubleDouble m = x.times(Math.scalb(1.0, -twos));
    int entry = (int) Math.rint((m.high() - 1) * TABLE_STEPS);
    double c = 1 + entry / (double) TABLE_STEPS;
    DoubleDouble z = m.plus(DoubleDouble.of(-c)).dividedBy(m.plus(DoubleDouble.of(c)));
    DoubleDouble square = z.times(z);
    double s = square.high();
    double tail = s * (1.0 / 5 + s * (1.0 / 7 + s * (1.0 / 9 + s / 11)));
    DoubleDouble series = z.plus(z.times(square).times(THIRD.plus(DoubleDouble.of(tail))));
    return TABLE[TABLE_STEPS].times(twos).plus(TABLE[entry]).plus(series.times(2));
  }

  private static Optional<DoubleDouble> quickLn(BigDecimal number) {
    return DoubleDouble.of(number).map(Logarithms::quickLn);
  }

  /** A step of Newton's method doubles the digits of a double: exp x is y (1 + x - ln y). */
  private static Optional<BigDecimal> quickExp(DoubleDouble x, double error, int scale) {
    if (Math.abs(x.high()) > LARGEST_QUICK_LN) {
      return Optional.empty();
    }
    DoubleDouble guess = DoubleDouble.of(StrictMath.exp(x.high()));
    DoubleDouble excess = x.plus(quickLn(guess).times(-1));
    return guess.plus(guess.times(excess)).rounded(scale, guess.high() * (error + 2 * QUICK_ERROR));
  }

  private static BigDecimal slowLn(BigDecimal number, int scale) {
    int bits = bitsFor(scale);
    return decimal(fixedLn(number, bits), bits, scale);
  }

  private static BigInteger fixedLn(BigDecimal number, int bits) {
    BigInteger digits = number.unscaledValue();
    // The nearest power of two makes the series short.
    int twos = digits.multiply(digits).bitLength() / 2;
    Constants constants = constants(bits);
    return lnOfRatio(digits, BigInteger.ONE.shiftLeft(twos), bits)
        .add(constants.lnOfTwo().multiply(BigInteger.valueOf(twos)))
        .subtract(constants.lnOfTen().multiply(BigInteger.valueOf(number.scale())));
  }

  private static BigInteger lnOfRatio(BigInteger a, BigInteger b, int bits) {
    BigInteger power = a.subtract(b).abs().shiftLeft(bits).divide(a.add(b));
    BigInteger square = power.multiply(power).shiftRight(bits);
    BigInteger sum = BigInteger.ZERO;
    for (int n = 1; power.signum() != 0; n += 2) {
      // A short series is not cancelled, since that would also spoil the initialization of this
      // class.
      if (n > SHORT_SERIES) {
        RowSizeAndCancellationGuard.checkCancelled();
      }
      sum = sum.add(power.divide(BigInteger.valueOf(n)));
      power = power.multiply(square).shiftRight(bits);
    }
    return sum.multiply(BigInteger.valueOf(a.compareTo(b) < 0 ? -2 : 2));
  }

  private static Constants constants(int bits) {
    int kept = Integer.highestOneBit(bits) << 1;
    // No lock is held while they are computed, because the task may yield.
    Constants exact = CONSTANTS.get(kept);
    if (exact == null) {
      exact = computeConstants(kept);
      CONSTANTS.put(kept, exact);
    }
    return new Constants(
        exact.lnOfTwo().shiftRight(kept - bits), exact.lnOfTen().shiftRight(kept - bits));
  }

  private static Constants computeConstants(int bits) {
    BigInteger lnOfTwo = lnOfRatio(BigInteger.TWO, BigInteger.ONE, bits);
    BigInteger lnOfEight = lnOfTwo.multiply(BigInteger.valueOf(3));
    return new Constants(
        lnOfTwo, lnOfEight.add(lnOfRatio(BigInteger.TEN, BigInteger.valueOf(8), bits)));
  }

  private static int bitsFor(int digits) {
    return digits * 10 / 3 + GUARD_BITS;
  }

  /** Rounds a count of units of 2^-bits to a scale. */
  private static BigDecimal decimal(BigInteger units, int bits, int scale) {
    BigInteger halves = units.multiply(BigInteger.TEN.pow(scale)).shiftRight(bits - 1);
    return new BigDecimal(halves.add(BigInteger.ONE).shiftRight(1), scale);
  }
}
