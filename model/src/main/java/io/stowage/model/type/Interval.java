package io.stowage.model.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A value of INTERVAL. Intervals are compared by their span, in which a month has 30 days and a day
 * has 24 hours. So {@code 1 day} equals {@code 24:00:00}, although the two can be told apart.
 *
 * <p>It is held as a string of bytes that begins with the span, and so sorts by that:
 *
 * <pre>
 *   days of the span (5 bytes) | its microseconds (5) | months (4) | days (4)
 * </pre>
 *
 * The last two are left out of the one interval of each span that is its {@link #key}, which is the
 * one that a difference of timestamps gives. Equal intervals have the same key.
 */
public record Interval(int months, int days, long micros) {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;
  public static final int DAYS_PER_MONTH = 30;

  public static final int KEY_BYTES = 10;
  public static final int MOST_BYTES = KEY_BYTES + 2 * Integer.BYTES;

  public static final Interval ZERO = new Interval(0, 0, 0);

  private static final int FIELD_BYTES = 5;
  private static final long DAY_BIAS = 1L << (Byte.SIZE * FIELD_BYTES - 1);

  /** Fails if the months or the days do not fit. */
  public static Interval checked(long months, long days, long micros) {
    if (months != (int) months || days != (int) days) {
      throw outOfRange();
    }
    return new Interval((int) months, (int) days, micros);
  }

  /** The time between two moments, whose whole days count as days of the calendar. */
  public static Interval ofDifference(long micros) {
    return new Interval(0, (int) (micros / MICROS_PER_DAY), micros % MICROS_PER_DAY);
  }

  public static Interval of(Value value) {
    byte[] bytes = ((Value.Binary) value).bytes();
    return read(bytes, 0, bytes.length);
  }

  /** The empty string, which vectors keep under their NULLs, is read as zero. */
  public static Interval read(byte[] bytes, int from, int to) {
    if (from == to) {
      return ZERO;
    }
    long spanDays = field(bytes, from) - DAY_BIAS;
    long rest = field(bytes, from + FIELD_BYTES);
    if (to - from == KEY_BYTES) {
      return ofSpan(spanDays, rest);
    }
    ByteBuffer parts = ByteBuffer.wrap(bytes, from + KEY_BYTES, 2 * Integer.BYTES);
    int months = parts.getInt();
    int days = parts.getInt();
    return new Interval(
        months, days, (spanDays - (long) DAYS_PER_MONTH * months - days) * MICROS_PER_DAY + rest);
  }

  /** Whether these bytes are how some interval is held. */
  public static boolean isValid(byte[] bytes, int from, int to) {
    byte[] again = new byte[MOST_BYTES];
    return (to - from == KEY_BYTES || to - from == MOST_BYTES)
        && Arrays.equals(bytes, from, to, again, 0, read(bytes, from, to).writeTo(again));
  }

  public static StowageException outOfRange() {
    return new StowageException(SqlState.DATETIME_FIELD_OVERFLOW, "interval out of range");
  }

  /** The equal interval that stands for all of this span. It sorts before the others. */
  public Interval key() {
    return ofSpan(spanDays(), Math.floorMod(micros, MICROS_PER_DAY));
  }

  /** All but the months, with 24 hours for a day. */
  public long dayAndTimeMicros() {
    try {
      return Math.addExact(Math.multiplyExact(MICROS_PER_DAY, days), micros);
    } catch (ArithmeticException _) {
      throw outOfRange();
    }
  }

  public Value value() {
    byte[] bytes = new byte[MOST_BYTES];
    return Value.Binary.of(bytes, 0, writeTo(bytes));
  }

  /** Writes it at the start of an array of {@link #MOST_BYTES}, and returns its length. */
  public int writeTo(byte[] bytes) {
    putField(spanDays() + DAY_BIAS, bytes, 0);
    putField(Math.floorMod(micros, MICROS_PER_DAY), bytes, FIELD_BYTES);
    if (equals(key())) {
      return KEY_BYTES;
    }
    ByteBuffer.wrap(bytes, KEY_BYTES, 2 * Integer.BYTES).putInt(months).putInt(days);
    return MOST_BYTES;
  }

  /** As PostgreSQL writes it: {@code 1 year 2 mons -3 days +04:05:06.5}. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    boolean afterMinus = append(months / 12, "year", false, text);
    afterMinus = append(months % 12, "mon", afterMinus, text);
    afterMinus = append(days, "day", afterMinus, text);
    if (micros != 0 || text.isEmpty()) {
      text.append(text.isEmpty() ? "" : " ")
          .append(micros < 0 ? "-" : afterMinus ? "+" : "")
          .append(
              DateTimeTextFormat.formatClock(
                  Math.abs(micros / MICROS_PER_HOUR), Math.abs(micros % MICROS_PER_HOUR)));
    }
    return text.toString();
  }

  /** Returns whether the last part that has been written is negative. */
  private static boolean append(int count, String unit, boolean afterMinus, StringBuilder text) {
    if (count == 0) {
      return afterMinus;
    }
    text.append(text.isEmpty() ? "" : " ").append(afterMinus && count > 0 ? "+" : "");
    text.append(count).append(' ').append(unit).append(count == 1 ? "" : "s");
    return count < 0;
  }

  /** Rounded down. */
  private long spanDays() {
    return (long) DAYS_PER_MONTH * months + days + Math.floorDiv(micros, MICROS_PER_DAY);
  }

  /** Only days that are too many for their field become months, and then hours. */
  private static Interval ofSpan(long flooredDays, long rest) {
    boolean borrows = flooredDays < 0 && rest > 0;
    long all = borrows ? flooredDays + 1 : flooredDays;
    int months = all == (int) all ? 0 : saturated(all / DAYS_PER_MONTH);
    long left = all - (long) DAYS_PER_MONTH * months;
    int days = saturated(left);
    return new Interval(months, days, (left - days - (borrows ? 1 : 0)) * MICROS_PER_DAY + rest);
  }

  private static int saturated(long number) {
    return Math.clamp(number, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  private static long field(byte[] bytes, int from) {
    long number = 0;
    for (int at = from; at < from + FIELD_BYTES; at++) {
      number = number << Byte.SIZE | (bytes[at] & 0xFF);
    }
    return number;
  }

  private static void putField(long number, byte[] bytes, int from) {
    for (int i = 0; i < FIELD_BYTES; i++) {
      bytes[from + i] = (byte) (number >> (Byte.SIZE * (FIELD_BYTES - 1 - i)));
    }
  }
}
