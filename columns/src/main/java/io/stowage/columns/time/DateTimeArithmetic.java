package io.stowage.columns.time;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** Arithmetic on DATEs and TIMESTAMPs, checked against PostgreSQL's ranges. */
public final class DateTimeArithmetic {
  static final long SECOND = 1_000_000;
  static final long MINUTE = 60 * SECOND;
  static final long HOUR = 60 * MINUTE;
  static final long DAY = 24 * HOUR;

  /** Julian day zero. */
  static final long FIRST_DAY = GregorianDateMath.day(-4713, 11, 24);

  private static final int LAST_YEAR = 5_874_897;
  static final long LAST_DAY = GregorianDateMath.day(LAST_YEAR, 12, 31);

  private DateTimeArithmetic() {}

  public static long toDate(long timestamp) {
    return Math.floorDiv(timestamp, DAY);
  }

  public static long toTime(long timestamp) {
    return Math.floorMod(timestamp, DAY);
  }

  public static long toTimestamp(long day) {
    if (day < FIRST_DAY || day > Long.MAX_VALUE / DAY) {
      throw outOfRange("timestamp");
    }
    return day * DAY;
  }

  public static long addDays(long day, long days) {
    if (days < FIRST_DAY - day || days > LAST_DAY - day) {
      throw outOfRange("date");
    }
    return day + days;
  }

  public static long addMicros(long timestamp, long micros) {
    long sum = timestamp + micros;
    if (((timestamp ^ sum) & (micros ^ sum)) < 0 || sum < FIRST_DAY * DAY) {
      throw outOfRange("timestamp");
    }
    return sum;
  }

  public static long addDaysToTimestamp(long timestamp, long days) {
    return addMicros(toTimestamp(addDays(toDate(timestamp), days)), Math.floorMod(timestamp, DAY));
  }

  /** The day is clamped to the end of the month. */
  public static long addMonths(long timestamp, long months) {
    if (months != (int) months) {
      throw outOfRange("timestamp");
    }
    long day = toDate(timestamp);
    long total = 12 * GregorianDateMath.year(day) + GregorianDateMath.month(day) - 1 + months;
    long year = Math.floorDiv(total, 12);
    int month = Math.floorMod(total, 12) + 1;
    int dayOfMonth =
        Math.min(GregorianDateMath.dayOfMonth(day), GregorianDateMath.monthLength(year, month));
    return addMicros(
        toTimestamp(GregorianDateMath.day(year, month, dayOfMonth)), timestamp - day * DAY);
  }

  /** A negative year is BC. There is no year zero. */
  public static long makeDate(long year, long month, long dayOfMonth) {
    long astronomical = year < 0 ? year + 1 : year;
    if (year == 0
        || year != Math.clamp(year, -LAST_YEAR, LAST_YEAR)
        || month != Math.clamp(month, 1, 12)
        || dayOfMonth < 1
        || dayOfMonth > GregorianDateMath.monthLength(astronomical, (int) month)) {
      throw new StowageException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date field value out of range: %d-%02d-%02d".formatted(year, month, dayOfMonth));
    }
    return addDays(0, GregorianDateMath.day(astronomical, (int) month, (int) dayOfMonth));
  }

  private static StowageException outOfRange(String type) {
    return new StowageException(SqlState.DATETIME_FIELD_OVERFLOW, type + " out of range");
  }
}
