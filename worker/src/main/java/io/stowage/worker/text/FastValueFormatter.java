package io.stowage.worker.text;

import io.stowage.columns.time.GregorianDateMath;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.LittleEndianBytes;

/**
 * Formats the most common values directly from a vector into bytes, with the same result as {@link
 * ValueTextFormat}: text, numbers that fit 64 bits, doubles with few digits, and dates in the years
 * 1 to 9999.
 */
final class FastValueFormatter {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
  private static final long FIRST_DAY = GregorianDateMath.day(1, 1, 1);
  private static final long LAST_DAY = GregorianDateMath.day(9999, 12, 31);

  /** No two numbers of so many digits are read as the same double. */
  private static final int DISTINCT_DIGITS = 15;

  private FastValueFormatter() {}

  /** Writes nothing, and returns false, for a value that needs the general way. */
  static boolean tryWrite(Vector column, int row, DataType type, ByteSink out) {
    if (column instanceof LongVector longs) {
      return whole(longs.values()[row], type, out);
    }
    if (column instanceof NumericVector numbers) {
      long low = numbers.low()[row];
      return !numbers.isExceptional(row)
          && numbers.high(row) == low >> 63
          && number(low, numbers.scale(row), out);
    }
    if (column instanceof TextVector text && type.isText()) {
      out.put(text.bytes(), text.start(row), text.length(row));
      return true;
    }
    return column instanceof DoubleVector doubles
        && type.equals(DataType.DOUBLE)
        && real(doubles.values()[row], out);
  }

  private static boolean whole(long value, DataType type, ByteSink out) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> number(value, 0, out);
      case DATE -> date(value, out);
      case TIMESTAMP -> timestamp(value, out);
      case BOOLEAN -> {
        out.putByte(value == 0 ? 'f' : 't');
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
          JSONB ->
          false;
    };
  }

  private static boolean number(long unscaled, int scale, ByteSink out) {
    if (unscaled == Long.MIN_VALUE) {
      return false;
    }
    if (unscaled < 0) {
      out.putByte('-');
    }
    long magnitude = Math.abs(unscaled);
    digits(magnitude, Math.max(UnscaledRegister.digitsIn(magnitude), scale + 1), out);
    if (scale > 0) {
      int at = out.claim(1);
      byte[] bytes = out.array();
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
  private static boolean real(double value, ByteSink out) {
    double magnitude = Math.abs(value);
    if (!(magnitude >= 1e-4 && magnitude < 1e15)) {
      return Double.doubleToRawLongBits(value) == 0 && number(0, 0, out);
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
    return number(unscaled, scale, out);
  }

  private static boolean date(long day, ByteSink out) {
    if (day < FIRST_DAY || day > LAST_DAY) {
      return false;
    }
    digits(GregorianDateMath.year(day), 4, out);
    field('-', GregorianDateMath.month(day), out);
    field('-', GregorianDateMath.dayOfMonth(day), out);
    return true;
  }

  private static boolean timestamp(long micros, ByteSink out) {
    if (!date(Math.floorDiv(micros, MICROS_PER_DAY), out)) {
      return false;
    }
    int second = (int) (Math.floorMod(micros, MICROS_PER_DAY) / MICROS_PER_SECOND);
    field(' ', second / 3600, out);
    field(':', second / 60 % 60, out);
    field(':', second % 60, out);
    long fraction = Math.floorMod(micros, MICROS_PER_SECOND);
    if (fraction != 0) {
      int width = 6;
      for (; fraction % 10 == 0; fraction /= 10) {
        width--;
      }
      out.putByte('.');
      digits(fraction, width, out);
    }
    return true;
  }

  private static void field(char separator, int value, ByteSink out) {
    int at = out.claim(3);
    LittleEndianBytes.putInt(
        out.array(), at, separator | ('0' + value / 10) << 8 | ('0' + value % 10) << 16);
  }

  /** Exactly {@code width} digits, with leading zeros. */
  private static void digits(long value, int width, ByteSink out) {
    if (width > Long.BYTES) {
      digits(value / 100_000_000, width - Long.BYTES, out);
    }
    int count = Math.min(width, Long.BYTES);
    int at = out.claim(count);
    LittleEndianBytes.putLong(
        out.array(), at, eightDigits(value % 100_000_000) >>> (Byte.SIZE * (Long.BYTES - count)));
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
