package io.stowage.columns.time;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.LocalDate;
import java.time.Year;
import java.util.Arrays;

/**
 * The fields that {@link TimestampParser} has read from one text. As in PostgreSQL, zero means
 * absent.
 */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box each field of each row.
final class ParsedTimeFields {
  enum Part {
    YEAR,
    CENTURY,
    BC,
    MONTH,
    DAY,
    DAY_OF_YEAR,
    WEEK,
    WEEK_OF_MONTH,
    WEEKDAY,
    JULIAN_DAY,
    QUARTER,
    HOUR,
    PM,
    MINUTE,
    SECOND,
    SECOND_OF_DAY,
    MILLISECOND,
    MICROSECOND,
    ZONE_HOUR,
    ZONE_MINUTE
  }

  private static final long JULIAN_DAY_OF_1970 = 2_440_588;
  private static final int LAST_YEAR = 294_000;

  private final int[] values = new int[Part.values().length];
  private String text = "";
  boolean hasTwelveHours;
  boolean hasShortYear;
  boolean isIso;
  boolean isGregorian;

  void clear(String next) {
    Arrays.fill(values, 0);
    text = next;
    hasTwelveHours = false;
    hasShortYear = false;
    isIso = false;
    isGregorian = false;
  }

  int get(Part part) {
    return values[part.ordinal()];
  }

  void set(Part part, int value) {
    if (get(part) != 0 && get(part) != value) {
      throw invalid("has two values for one field");
    }
    values[part.ordinal()] = value;
  }

  long timestamp() {
    if (isIso && isGregorian) {
      throw invalid("is read with fields of both the Gregorian calendar and ISO weeks");
    }
    long time = timeOfDay();
    return DateTimeArithmetic.toTimestamp(day(year())) + time;
  }

  private long timeOfDay() {
    int ofDay = get(Part.SECOND_OF_DAY);
    int hour = or(Part.HOUR, ofDay / 3600);
    if (hasTwelveHours) {
      if (hour < 1 || hour > 12) {
        throw invalid("has no hour from 1 to 12; use HH24");
      }
      hour = hour % 12 + 12 * get(Part.PM);
    }
    long seconds =
        3600L * within(hour, 0, 23)
            + 60L * within(or(Part.MINUTE, ofDay / 60 % 60), 0, 59)
            + within(or(Part.SECOND, ofDay % 60), 0, 59);
    return DateTimeArithmetic.SECOND * seconds
        + within(1000L * get(Part.MILLISECOND) + get(Part.MICROSECOND), 0, 999_999);
  }

  /** 1 BC is the year 0. */
  private int year() {
    long sign = get(Part.BC) == 0 ? 1 : -1;
    long century = sign * get(Part.CENTURY);
    long year = sign * get(Part.YEAR);
    if (century != 0 && (year == 0 || hasShortYear)) {
      long ofCentury = year == 0 ? (century > 0 ? 1 : 100) : (get(Part.YEAR) + 99L) % 100 + 1;
      year = century > 0 ? 100 * (century - 1) + ofCentury : 100 * (century + 1) - ofCentury;
    }
    return within(year < 0 ? year + 1 : year, -4712, LAST_YEAR);
  }

  private long day(int year) {
    if (get(Part.JULIAN_DAY) != 0) {
      return within(get(Part.JULIAN_DAY), 0, 365 * LAST_YEAR) - JULIAN_DAY_OF_1970;
    }
    int week = get(Part.WEEK);
    long ofYear = week == 0 ? get(Part.DAY_OF_YEAR) : 7L * week - 6;
    if (ofYear != 0 && year == 0 && get(Part.BC) == 0 && !(isIso && week != 0)) {
      throw invalid("has a day of the year, but no year");
    }
    if (isIso && ofYear != 0) {
      long fourth = GregorianDateMath.day(year, 1, 4);
      int afterMonday = week == 0 || get(Part.WEEKDAY) == 0 ? 0 : (get(Part.WEEKDAY) + 5) % 7;
      return fourth - GregorianDateMath.isoWeekday(fourth) + ofYear + afterMonday;
    }
    int month = or(Part.MONTH, 1);
    long day = get(Part.WEEK_OF_MONTH) == 0 ? or(Part.DAY, 1) : 7L * get(Part.WEEK_OF_MONTH) - 6;
    if (ofYear != 0) {
      LocalDate date = LocalDate.ofYearDay(year, within(ofYear, 1, Year.of(year).length()));
      month = month <= 1 ? date.getMonthValue() : month;
      day = day <= 1 ? date.getDayOfMonth() : day;
    }
    month = within(month, 1, 12);
    return GregorianDateMath.day(
        year, month, within(day, 1, GregorianDateMath.monthLength(year, month)));
  }

  private int or(Part part, int otherwise) {
    return get(part) == 0 ? otherwise : get(part);
  }

  int within(long value, long least, long greatest) {
    if (value < least || value > greatest) {
      throw new StowageException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date/time field value out of range: \"%.200s\"".formatted(text));
    }
    return (int) value;
  }

  StowageException invalid(String problem) {
    return new StowageException(
        SqlState.INVALID_DATETIME_FORMAT, "\"%.200s\" %s".formatted(text, problem));
  }
}
