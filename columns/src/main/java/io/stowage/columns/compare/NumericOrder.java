package io.stowage.columns.compare;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/**
 * The order of NUMERICs of any scales, in which 1.5 equals 1.50 and NaN is greatest. It comes as a
 * comparison, as a 64-bit prefix and as a string of bytes.
 */
public final class NumericOrder {
  /** A prefix is a decimal floating-point number: an exponent, and so many leading digits. */
  private static final int PREFIX_DIGITS = 16;

  private static final long EXPONENT_UNIT = UnscaledRegister.powerOfTen(PREFIX_DIGITS);

  /** All numbers beyond this exponent share a prefix, as do all below its negation. */
  private static final int EXPONENT_LIMIT = 400;

  private static final long INFINITY_PREFIX = (2 * EXPONENT_LIMIT + 3) * EXPONENT_UNIT;

  private NumericOrder() {}

  /**
   * A vector whose rows compare with each other as these do: the unscaled values of NUMERICs that
   * have one scale, and otherwise the vector itself.
   */
  public static Vector withoutCommonScale(Vector vector) {
    return vector instanceof NumericVector numbers && numbers.hasOneScale()
        ? numbers.unscaled()
        : vector;
  }

  /** Whether both are longs {@link #withoutCommonScale}, and their rows then compare as before. */
  public static boolean compareAsLongs(Vector left, Vector right) {
    return withoutCommonScale(left) instanceof LongVector
        && withoutCommonScale(right) instanceof LongVector
        && shareScale(left, right);
  }

  private static boolean shareScale(Vector left, Vector right) {
    return !(left instanceof NumericVector a && right instanceof NumericVector b)
        || (a.hasOneScale() && b.hasOneScale() && a.scale() == b.scale());
  }

  /** Whole numbers or strings of bytes that compare with each other as these NUMERICs do. */
  public static Vector sortable(NumericVector numbers) {
    return numbers.hasOneScale()
        ? numbers.unscaled()
        : numbers.unscaledAt(numbers.scaleRange().most()).orElseGet(() -> keys(numbers));
  }

  static RowComparator between(NumericVector left, NumericVector right) {
    if (shareScale(left, right)) {
      return ValueComparators.between(left.unscaled(), right.unscaled());
    }
    if (left.isNarrow() && right.isNarrow()) {
      long[] a = left.low();
      long[] b = right.low();
      int places = right.scale() - left.scale();
      return (i, j) -> compare(a[i] >> 63, a[i], b[j] >> 63, b[j], places);
    }
    return (i, j) -> compare(left, i, right, j);
  }

  /** Compares two rows, ignoring whether they are NULL. */
  public static int compare(NumericVector a, int i, NumericVector b, int j) {
    return a.isExceptional(i) || b.isExceptional(j)
        ? Value.compare(a.number(i), b.number(j))
        : compare(a.high(i), a.low(i), b.high(j), b.low(j), b.scale(j) - a.scale(i));
  }

  /** Compares two unscaled values, of which the second has so many {@code places} more. */
  public static int compare(long aHigh, long aLow, long bHigh, long bLow, int places) {
    if (places == 0) {
      return ValueComparators.compare(aHigh, aLow, bHigh, bLow);
    }
    return places > 0
        ? compareShifted(aHigh, aLow, places, bHigh, bLow)
        : -compareShifted(bHigh, bLow, -places, aHigh, aLow);
  }

  private static int compareShifted(long aHigh, long aLow, int places, long bHigh, long bLow) {
    if (aHigh == aLow >> 63 && places <= UnscaledRegister.LONG_DIGITS) {
      long factor = UnscaledRegister.powerOfTen(places);
      return ValueComparators.compare(Math.multiplyHigh(aLow, factor), aLow * factor, bHigh, bLow);
    }
    UnscaledRegister a = new UnscaledRegister().load(aHigh, aLow);
    return a.tryShift(places)
        ? ValueComparators.compare(a.high(), a.low(), bHigh, bLow)
        : aHigh < 0 ? -1 : 1;
  }

  /** A long that is the same for equal numbers, and never falls as the number rises. */
  static long prefix(NumericVector numbers, int row) {
    if (numbers.isExceptional(row)) {
      return prefix(numbers.number(row));
    }
    long low = numbers.low(row);
    if (numbers.high(row) == low >> 63 && low != Long.MIN_VALUE) {
      return prefix(low, numbers.scale(row));
    }
    UnscaledRegister leading = new UnscaledRegister().load(numbers, row);
    int scale = numbers.scale(row);
    // What does not fit a long has 19 digits, so 16 are left.
    for (; !leading.fitsLong(); scale -= 3) {
      leading.divide(1000);
    }
    return prefix(leading.low(), scale);
  }

  private static long prefix(Value number) {
    if (number instanceof Value.Real(double special)) {
      return Double.isNaN(special)
          ? INFINITY_PREFIX + 1
          : special > 0 ? INFINITY_PREFIX : -INFINITY_PREFIX;
    }
    BigDecimal exact = ((Value.Exact) number).value();
    int scale = exact.scale() - exact.precision() + PREFIX_DIGITS;
    return prefix(exact.setScale(scale, RoundingMode.DOWN).unscaledValue().longValue(), scale);
  }

  private static long prefix(long unscaled, int scale) {
    long magnitude = Math.abs(unscaled);
    int digits = UnscaledRegister.digitsIn(magnitude);
    int exponent = Math.clamp(digits - scale, -EXPONENT_LIMIT, EXPONENT_LIMIT);
    long leading =
        digits <= PREFIX_DIGITS
            ? magnitude * UnscaledRegister.powerOfTen(PREFIX_DIGITS - digits)
            : magnitude / UnscaledRegister.powerOfTen(digits - PREFIX_DIGITS);
    return Long.signum(unscaled)
        * ((exponent + EXPONENT_LIMIT + 1) * EXPONENT_UNIT
            + (Math.abs(exponent) == EXPONENT_LIMIT ? 0 : leading));
  }

  /**
   * Bytes that sort as the number does, and do not start those of another: its prefix, what that
   * leaves out, and an end mark.
   */
  public static byte[] key(NumericVector numbers, int row) {
    long prefix = prefix(numbers, row);
    long low = numbers.low(row);
    boolean prefixTellsAll =
        numbers.isExceptional(row)
            ? !numbers.isFinite(row)
            : numbers.high(row) == low >> 63 && -EXPONENT_UNIT < low && low < EXPONENT_UNIT;
    String digits = "";
    BigDecimal exact = BigDecimal.ZERO;
    if (!prefixTellsAll && prefix != 0) {
      exact = numbers.decimal(row);
      digits = exact.unscaledValue().abs().toString();
    }
    int exponent = exact.precision() - exact.scale();
    boolean clamped = Math.abs(exponent) >= EXPONENT_LIMIT;
    int from = clamped ? 0 : PREFIX_DIGITS;
    int to = digits.length();
    while (to > from && digits.charAt(to - 1) == '0') {
      to--;
    }
    ByteBuffer key =
        ByteBuffer.allocate(Long.BYTES + (clamped ? Integer.BYTES : 0) + Math.max(to - from, 0) + 1)
            .putLong(prefix ^ Long.MIN_VALUE);
    int flip = prefix < 0 ? -1 : 0;
    if (clamped) {
      key.putInt(exponent ^ Integer.MIN_VALUE ^ flip);
    }
    for (int at = from; at < to; at++) {
      key.put((byte) (digits.charAt(at) ^ flip));
    }
    return key.put((byte) flip).array();
  }

  private static Vector keys(NumericVector numbers) {
    TextVectorBuilder keys = new TextVectorBuilder(numbers.size());
    for (int row = 0; row < numbers.size(); row++) {
      byte[] key = key(numbers, row);
      keys.append(key, 0, key.length);
    }
    return keys.build().withNulls(numbers.nulls());
  }
}
