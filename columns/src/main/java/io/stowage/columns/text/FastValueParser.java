package io.stowage.columns.text;

import io.stowage.columns.time.GregorianDateMath;
import io.stowage.columns.vector.DoubleVectorBuilder;
import io.stowage.columns.vector.LongVectorBuilder;
import io.stowage.columns.vector.NumericVectorBuilder;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.ValueTextFormat;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * A fast path that parses values directly from their bytes, if they are written the way PostgreSQL
 * itself writes them. All other text, and so every error, is left to {@link ValueTextFormat}.
 */
public final class FastValueParser {
  /**
   * Returned for text that the fast path does not parse. No text that it does parse has this value.
   */
  public static final long NOT_PARSED = Long.MIN_VALUE;

  private static final int MOST_DIGITS = 18;
  private static final long[] TENS =
      LongStream.iterate(1, ten -> ten * 10).limit(MOST_DIGITS + 1).toArray();
  private static final int DATE_LENGTH = "2024-01-31".length();
  private static final int SECONDS_LENGTH = "2024-01-31 23:59:59".length();
  private static final int SECOND_SCALE = 6;

  private FastValueParser() {}

  /**
   * Returns the value as a vector stores it, or the bits of a DOUBLE, or else {@link #NOT_PARSED}.
   */
  public static long read(DataType type, byte[] bytes, int from, int to) {
    return switch (type.kind()) {
      case BOOLEAN -> truth(bytes, from, to);
      case SMALLINT -> within(unscaled(bytes, from, to, 0), Short.MAX_VALUE);
      case INTEGER -> within(unscaled(bytes, from, to, 0), Integer.MAX_VALUE);
      case BIGINT -> unscaled(bytes, from, to, 0);
      case DECIMAL -> numeric((NumericType) type, bytes, from, to);
      case DOUBLE -> real(bytes, from, to);
      case DATE -> to - from == DATE_LENGTH ? date(bytes, from) : NOT_PARSED;
      case TIMESTAMP -> timestamp(bytes, from, to);
      case TIMESTAMPTZ -> instant(bytes, from, to);
      case REAL, TEXT, UUID, BYTEA, BYTES, TIME, INTERVAL, JSON, JSONB, ARRAY -> NOT_PARSED;
    };
  }

  /** Appends nothing, and returns false, for text that needs the general way. */
  public static boolean tryAppend(
      DataType type, byte[] bytes, int from, int to, VectorBuilder values) {
    long usual = read(type, bytes, from, to);
    if (usual == NOT_PARSED) {
      return false;
    }
    if (values instanceof LongVectorBuilder longs) {
      longs.append(usual);
    } else if (values instanceof NumericVectorBuilder numbers) {
      numbers.append(usual, scale(type, bytes, from, to));
    } else {
      ((DoubleVectorBuilder) values).append(Double.longBitsToDouble(usual));
    }
    return true;
  }

  /** The scale of the unscaled value that {@link #read} gives for a NUMERIC. */
  static int scale(DataType type, byte[] bytes, int from, int to) {
    if (((NumericType) type).declared().isPresent()) {
      return type.scale();
    }
    for (int at = to - 1; at >= from; at--) {
      if (bytes[at] == '.') {
        return to - 1 - at;
      }
    }
    return 0;
  }

  private static long numeric(NumericType type, byte[] bytes, int from, int to) {
    int scale = scale(type, bytes, from, to);
    if (scale < 0 || scale > MOST_DIGITS) {
      return NOT_PARSED;
    }
    int digits = type.declared().isEmpty() ? MOST_DIGITS : Math.min(type.precision(), MOST_DIGITS);
    return within(unscaled(bytes, from, to, scale), TENS[digits] - 1);
  }

  private static long truth(byte[] bytes, int from, int to) {
    if (spells("true", bytes, from, to)) {
      return 1;
    }
    return spells("false", bytes, from, to) ? 0 : NOT_PARSED;
  }

  /** Whether the text is the word, or its first letter. */
  private static boolean spells(String word, byte[] bytes, int from, int to) {
    boolean same = to - from == 1 || to - from == word.length();
    for (int at = from; same && at < to; at++) {
      same = bytes[at] == word.charAt(at - from);
    }
    return same;
  }

  private static long within(long value, long greatest) {
    return Math.abs(value) <= greatest ? value : NOT_PARSED;
  }

  /**
   * Parses an optional minus, digits, and optionally a point with from one to {@code scale} more
   * digits.
   */
  private static long unscaled(byte[] bytes, int from, int to, int scale) {
    int start = from < to && bytes[from] == '-' ? from + 1 : from;
    long value = 0;
    int point = to;
    for (int at = start; at < to; at++) {
      int digit = bytes[at] - '0';
      if (digit >= 0 && digit <= 9) {
        value = value * 10 + digit;
      } else if (bytes[at] == '.' && point == to && at < to - 1) {
        point = at;
      } else {
        return NOT_PARSED;
      }
    }
    int places = Math.max(0, to - point - 1);
    if (point == start || places > scale || point - start + scale > MOST_DIGITS) {
      return NOT_PARSED;
    }
    return (start == from ? value : -value) * TENS[scale - places];
  }

  /**
   * Divides the digits by a power of ten. Both are exact doubles, so the quotient is rounded
   * correctly.
   */
  private static long real(byte[] bytes, int from, int to) {
    int point = to - 1;
    while (point > from && bytes[point] != '.') {
      point--;
    }
    int places = point > from ? to - 1 - point : 0;
    long digits = within(unscaled(bytes, from, to, places), 1L << 53);
    if (digits == NOT_PARSED || (digits == 0 && bytes[from] == '-')) {
      return NOT_PARSED;
    }
    return Double.doubleToRawLongBits((double) digits / TENS[places]);
  }

  private static long date(byte[] bytes, int from) {
    int century = pair(bytes, from);
    int ofCentury = pair(bytes, from + 2);
    int month = field('-', bytes, from + 4, 12);
    int day = field('-', bytes, from + 7, 31);
    int year = 100 * century + ofCentury;
    boolean valid =
        (century | ofCentury | (year - 1) | (month - 1) | (day - 1)) >= 0
            && (day <= 28 || day <= GregorianDateMath.monthLength(year, month));
    return valid ? GregorianDateMath.day(year, month, day) : NOT_PARSED;
  }

  /** Parses a timestamp that ends in an offset of whole hours, such as +02. */
  private static long instant(byte[] bytes, int from, int to) {
    int sign = to - "+02".length();
    if (sign - from < SECONDS_LENGTH) {
      return NOT_PARSED;
    }
    boolean west = bytes[sign] == '-';
    int hours = field(west ? '-' : '+', bytes, sign, 15);
    long local = hours < 0 ? NOT_PARSED : timestamp(bytes, from, sign);
    return local == NOT_PARSED
        ? NOT_PARSED
        : local + TimeUnit.HOURS.toMicros(west ? hours : -hours);
  }

  private static long timestamp(byte[] bytes, int from, int to) {
    int length = to - from;
    long day = length == DATE_LENGTH || length >= SECONDS_LENGTH ? date(bytes, from) : NOT_PARSED;
    if (day == NOT_PARSED) {
      return NOT_PARSED;
    }
    long micros = length == DATE_LENGTH ? 0 : timeOfDay(bytes, from + DATE_LENGTH, to);
    return micros < 0 ? NOT_PARSED : TimeUnit.DAYS.toMicros(day) + micros;
  }

  /**
   * Parses a time from the space or T before the hour. Returns a negative number if it has another
   * form.
   */
  private static long timeOfDay(byte[] bytes, int from, int to) {
    int hour = field(bytes[from] == 'T' ? 'T' : ' ', bytes, from, 23);
    int minute = field(':', bytes, from + 3, 59);
    int second = field(':', bytes, from + 6, 59);
    boolean ends = to == from + 9 || bytes[from + 9] == '.';
    long micros = unscaled(bytes, from + 7, to, SECOND_SCALE);
    return ends && (hour | minute | second | micros) >= 0
        ? TimeUnit.MINUTES.toMicros(hour * 60L + minute) + micros
        : -1;
  }

  /** Parses a separator and then two digits. Returns a negative number for anything else. */
  private static int field(char separator, byte[] bytes, int at, int greatest) {
    int value = pair(bytes, at + 1);
    return bytes[at] == separator && value <= greatest ? value : -1;
  }

  private static int pair(byte[] bytes, int at) {
    int tens = bytes[at] - '0';
    int ones = bytes[at + 1] - '0';
    return (tens | (9 - tens) | ones | (9 - ones)) < 0 ? -1 : 10 * tens + ones;
  }
}
