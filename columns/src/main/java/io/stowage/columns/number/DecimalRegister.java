package io.stowage.columns.number;

import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.NumericVectorBuilder;
import io.stowage.columns.vector.UnscaledRegister;

/**
 * One NUMERIC as a sign, a magnitude below 2^127 and a scale, which is changed in place so that a
 * loop over rows allocates nothing. Each operation returns false if its result is no such number.
 * The register is then spoiled, and the caller computes that row with {@link NumericMath}.
 */
final class DecimalRegister extends UnscaledRegister {
  private static final long[] POWERS = UnscaledDecimalArithmetic.POWERS.low();
  private static final int STEP = LONG_DIGITS;

  private int scale;

  boolean tryLoad(NumericVector numbers, int row) {
    load(numbers, row);
    scale = numbers.scale(row);
    return scale != NumericVector.EXCEPTIONAL && high >= 0;
  }

  boolean appendTo(NumericVectorBuilder out) {
    if (scale > NumericVector.MAX_INLINE_SCALE) {
      return false;
    }
    out.append(high(), low(), scale);
    return true;
  }

  boolean negate() {
    sign = ~sign;
    return true;
  }

  boolean abs() {
    sign = 0;
    return true;
  }

  /** It may change the other's scale. */
  boolean add(DecimalRegister other) {
    if (!raiseScale(other.scale) || !other.raiseScale(scale)) {
      return false;
    }
    if (sign == other.sign) {
      return addMagnitude(other.high, other.low);
    }
    boolean changesSign = ValueComparators.compare(high, low, other.high, other.low) < 0;
    high -= other.high + (Long.compareUnsigned(low, other.low) < 0 ? 1 : 0);
    low -= other.low;
    if (changesSign) {
      complement();
      sign = ~sign;
    }
    return true;
  }

  boolean multiply(DecimalRegister other) {
    sign ^= other.sign;
    scale += other.scale;
    if (other.fitsLong()) {
      return multiply(other.low);
    }
    long factor = low;
    boolean wasNarrow = fitsLong();
    high = other.high;
    low = other.low;
    return wasNarrow && multiply(factor);
  }

  /** Gives the quotient PostgreSQL's scale. The other register is spoiled. */
  boolean divide(DecimalRegister other) {
    long divisor = other.low;
    if (!other.fitsLong() || divisor == 0) {
      return false;
    }
    sign ^= other.sign;
    int divisorScale = other.scale;
    int divisorGroup = NumericScales.leadingGroup(divisor, divisorScale);
    int wanted =
        NumericScales.ofQuotient(leadingGroup(other), divisorGroup, Math.max(scale, divisorScale));
    // As many zeros as fit are appended at once, and long division brings down the others.
    int zeros = wanted + divisorScale - scale;
    int atOnce = Math.min(zeros, (leadingZeroBits() - 1) * 3 / 10);
    boolean fits = raiseScale(scale + atOnce);
    long remainder = divide(divisor);
    for (zeros -= atOnce; fits && zeros > 0; zeros -= STEP) {
      long unit = POWERS[Math.min(zeros, STEP)];
      long digits = quotient(Math.multiplyHigh(remainder, unit), remainder * unit, divisor);
      remainder = remainder * unit - digits * divisor;
      fits = multiply(unit) && addMagnitude(0, digits);
    }
    scale = wanted;
    return fits && roundAfter(remainder, divisor, RoundingRule.HALF_AWAY);
  }

  /** Leaves just so many places, or none if they are negative. */
  boolean round(long places, RoundingRule rounding) {
    if (places < -STEP || places > NumericVector.MAX_INLINE_SCALE) {
      return false;
    }
    if (places >= scale) {
      return raiseScale((int) places);
    }
    long remainder = 0;
    long unit = 1;
    while (scale > places) {
      int digits = (int) Math.min(scale - places, STEP);
      unit = POWERS[digits];
      // The digits that went before count as a half of the last one's unit.
      remainder = 2 * divide(unit) + Long.signum(remainder);
      scale -= digits;
    }
    return roundAfter(remainder, 2 * unit, rounding) && raiseScale(0);
  }

  /** Drops trailing zeros, as long as more than so many places are left. */
  boolean trimScale(int fewestPlaces) {
    for (int digits = 16; digits > 0; digits /= 2) {
      while (scale - digits >= fewestPlaces && divideExactly(POWERS[digits])) {
        scale -= digits;
      }
    }
    return true;
  }

  private int leadingGroup(DecimalRegister scratch) {
    scratch.high = high;
    scratch.low = low;
    int dropped = 0;
    for (; !scratch.fitsLong(); dropped += 12) {
      scratch.divide(POWERS[12]);
    }
    return NumericScales.leadingGroup(scratch.low, scale - dropped);
  }

  private boolean roundAfter(long remainder, long divisor, RoundingRule rounding) {
    return addMagnitude(0, rounding.goesAway(remainder, divisor, sign < 0) ? 1 : 0);
  }

  private boolean raiseScale(int atLeast) {
    while (scale < atLeast) {
      int digits = Math.min(atLeast - scale, STEP);
      scale += digits;
      if (!multiply(POWERS[digits])) {
        return false;
      }
    }
    return true;
  }

  private boolean addMagnitude(long otherHigh, long otherLow) {
    low += otherLow;
    high += otherHigh + (Long.compareUnsigned(low, otherLow) < 0 ? 1 : 0);
    return high >= 0;
  }

  private void complement() {
    high = ~high + (low == 0 ? 1 : 0);
    low = -low;
  }

  private int leadingZeroBits() {
    return high != 0 ? Long.numberOfLeadingZeros(high) : Long.SIZE + Long.numberOfLeadingZeros(low);
  }
}
