package io.stowage.columns.text;

import io.stowage.columns.time.GregorianDateMath;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.ValueTextFormat;

/**
 * Formats the most common values directly from a vector into bytes, with the same result as {@link
 * ValueTextFormat}: numbers that fit 64 bits, doubles with few digits, and dates in the years 1 to
 * 9999.
 */
public final class FastValueFormatter {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
  private static final long FIRST_DAY = GregorianDateMath.day(1, 1, 1);
  private static final long LAST_DAY = GregorianDateMath.day(9999, 12, 31);

  /** No two numbers of so many digits are read as the same double. */
  private static final int DISTINCT_DIGITS = 15;

  private static final int MOST_PLACES = 40;

  private final byte[] bytes = new byte[2 * MOST_PLACES];
  private int length;

  /** Holds the latest value's text, from its start. */
  public byte[] bytes() {
    return bytes;
  }

  public int length() {
    return length;
  }

  /** Returns false for a value that needs the general way. */
  public boolean tryFormat(Vector column, int row, DataType type) {
    length = 0;
    if (column instanceof LongVector longs) {
      return whole(longs.values()[row], type);
    }
    if (column instanceof NumericVector numbers) {
      long low = numbers.low()[row];
      return !numbers.isExceptional(row)
          && numbers.high(row) == low >> 63
          && number(low, numbers.scale(row));
    }
    return column instanceof DoubleVector doubles
        && type.equals(DataType.DOUBLE)
        && real(doubles.values()[row]);
  }

  private boolean whole(long value, DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> number(value, 0);
      case DATE -> date(value);
      case TIMESTAMP -> timestamp(value);
      case BOOLEAN -> {
        put(value == 0 ? 'f' : 't');
        yield true;
      }
      case DECIMAL,
          TIMESTAMPTZ,
          DOUBLE,
          REAL,
          TEXT,
          UUID,
          BYTEA,
          BYTES,
          TIME,
          INTERVAL,
          JSON,
          JSONB,
          ARRAY ->
          false;
    };
  }

  private boolean number(long unscaled, int scale) {
    if (unscaled == Long.MIN_VALUE || scale > MOST_PLACES) {
      return false;
    }
    if (unscaled < 0) {
      put('-');
    }
    long magnitude = Math.abs(unscaled);
    digits(magnitude, Math.max(UnscaledRegister.digitsIn(magnitude), scale + 1));
    if (scale > 0) {
      int at = claim(1);
      for (int moved = 0; moved < scale; moved++, at--) {
        bytes[at] = bytes[at - 1];
      }
      bytes[at] = '.';
    }
    return true;
  }

  /**
   * Writes a double if fifteen digits are enough to read it back. Without their trailing zeros,
   * those are then its shortest form.
   */
  private boolean real(double value) {
    double magnitude = Math.abs(value);
    if (!(magnitude >= 1e-4 && magnitude < 1e15)) {
      return Double.doubleToRawLongBits(value) == 0 && number(0, 0);
    }
    int scale = DISTINCT_DIGITS - UnscaledRegister.digitsIn((long) magnitude);
    long unscaled = Math.round(value * UnscaledRegister.powerOfTen(scale));
    if ((double) unscaled / UnscaledRegister.powerOfTen(scale) != value) {
      return false;
    }
    for (; scale >= 4 && unscaled % 10_000 == 0; scale -= 4) {
      unscaled /= 10_000;
    }
    for (; scale > 0 && unscaled % 10 == 0; scale--) {
      unscaled /= 10;
    }
    return number(unscaled, scale);
  }

  private boolean date(long day) {
    if (day < FIRST_DAY || day > LAST_DAY) {
      return false;
    }
    long fields = GregorianDateMath.fields(day);
    digits(fields >> Short.SIZE, 4);
    field('-', (int) (fields >> Byte.SIZE) & 0xFF);
    field('-', (int) fields & 0xFF);
    return true;
  }

  private boolean timestamp(long micros) {
    if (!date(Math.floorDiv(micros, MICROS_PER_DAY))) {
      return false;
    }
    int second = (int) (Math.floorMod(micros, MICROS_PER_DAY) / MICROS_PER_SECOND);
    field(' ', second / 3600);
    field(':', second / 60 % 60);
    field(':', second % 60);
    long fraction = Math.floorMod(micros, MICROS_PER_SECOND);
    if (fraction != 0) {
      int width = 6;
      for (; fraction % 10 == 0; fraction /= 10) {
        width--;
      }
      put('.');
      digits(fraction, width);
    }
    return true;
  }

  private void field(char separator, int value) {
    int at = claim(3);
    Utf8Slice.WORDS.set(
        bytes, at, (long) (separator | ('0' + value / 10) << 8 | ('0' + value % 10) << 16));
  }

  private void put(char character) {
    bytes[length++] = (byte) character;
  }

  private int claim(int count) {
    length += count;
    return length - count;
  }

  /** Exactly {@code width} digits, with leading zeros. */
  private void digits(long value, int width) {
    if (width > Long.BYTES) {
      digits(value / 100_000_000, width - Long.BYTES);
    }
    int count = Math.min(width, Long.BYTES);
    int at = claim(count);
    Utf8Slice.WORDS.set(
        bytes, at, eightDigits(value % 100_000_000) >>> (Byte.SIZE * (Long.BYTES - count)));
  }

  /**
   * Converts a number below 10^8 to eight ASCII digits, the first in the lowest byte. It splits the
   * digits in half three times, dividing all the parts at once.
   */
  private static long eightDigits(long value) {
    long fours = value / 10_000 | (value % 10_000) << 32;
    long hundreds = ((fours * 10_486) >>> 20) & 0x0000007F_0000007FL;
    long pairs = hundreds | (fours - 100 * hundreds) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
    return tens | (pairs - 10 * tens) << 8 | 0x30303030_30303030L;
  }
}
