package io.stowage.columns.time;

import static io.stowage.columns.time.DateTimeArithmetic.DAY;
import static io.stowage.columns.time.DateTimeArithmetic.HOUR;
import static io.stowage.columns.time.DateTimeArithmetic.MINUTE;
import static io.stowage.columns.time.DateTimeArithmetic.SECOND;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.function.LongUnaryOperator;

/** Computes the fields of dates and timestamps for EXTRACT and DATE_TRUNC. */
public final class DateTimeFields {
  private DateTimeFields() {}

  /** A field of a DATE. Seconds, also those of {@code epoch}, come as microseconds. */
  public static LongUnaryOperator ofDate(String field) {
    return switch (field) {
      case "epoch", "hour", "minute", "second", "milliseconds", "microseconds" -> {
        LongUnaryOperator ofTimestamp = ofTimestamp(field);
        yield day -> ofTimestamp.applyAsLong(DateTimeArithmetic.toTimestamp(day));
      }
      case "day" -> GregorianDateMath::dayOfMonth;
      case "dow" -> day -> GregorianDateMath.isoWeekday(day) % 7;
      case "isodow" -> GregorianDateMath::isoWeekday;
      case "doy" -> GregorianDateMath::dayOfYear;
      case "julian" -> day -> day - DateTimeArithmetic.FIRST_DAY;
      case "week" ->
          day -> (GregorianDateMath.dayOfYear(GregorianDateMath.thursdayOfWeek(day)) + 6) / 7;
      case "month" -> GregorianDateMath::month;
      case "quarter" -> day -> (GregorianDateMath.month(day) + 2L) / 3;
      case "year" -> day -> withoutZero(GregorianDateMath.year(day));
      case "isoyear" ->
          day -> withoutZero(GregorianDateMath.year(GregorianDateMath.thursdayOfWeek(day)));
      case "decade" -> day -> Math.floorDiv(GregorianDateMath.year(day), 10);
      case "century" -> day -> withoutZero(Math.ceilDiv(GregorianDateMath.year(day), 100));
      case "millennium" -> day -> withoutZero(Math.ceilDiv(GregorianDateMath.year(day), 1000));
      default -> throw unknown(field);
    };
  }

  /** A field of a TIMESTAMP. Seconds, also those of {@code epoch}, come as microseconds. */
  public static LongUnaryOperator ofTimestamp(String field) {
    return switch (field) {
      case "epoch" -> time -> time;
      case "hour" -> time -> Math.floorMod(time, DAY) / HOUR;
      case "minute" -> time -> Math.floorMod(time, HOUR) / MINUTE;
      case "second", "microseconds" -> time -> Math.floorMod(time, MINUTE);
      case "milliseconds" -> time -> Math.floorMod(time, MINUTE) / 1000;
      default -> {
        LongUnaryOperator ofDate = ofDate(field);
        yield time -> ofDate.applyAsLong(DateTimeArithmetic.toDate(time));
      }
    };
  }

  /** The start of the field that a TIMESTAMP lies in. */
  public static LongUnaryOperator truncation(String field) {
    return switch (field) {
      case "microseconds" -> time -> time;
      case "milliseconds" -> time -> time - Math.floorMod(time, 1000L);
      case "second" -> time -> time - Math.floorMod(time, SECOND);
      case "minute" -> time -> time - Math.floorMod(time, MINUTE);
      case "hour" -> time -> time - Math.floorMod(time, HOUR);
      case "day" -> time -> time - Math.floorMod(time, DAY);
      default -> {
        LongUnaryOperator firstDay = firstDay(field);
        yield time ->
            DateTimeArithmetic.toTimestamp(firstDay.applyAsLong(DateTimeArithmetic.toDate(time)));
      }
    };
  }

  private static LongUnaryOperator firstDay(String field) {
    return switch (field) {
      case "week" -> day -> day + 1 - GregorianDateMath.isoWeekday(day);
      case "month" -> day -> day + 1 - GregorianDateMath.dayOfMonth(day);
      case "quarter" ->
          day ->
              GregorianDateMath.day(
                  GregorianDateMath.year(day), (GregorianDateMath.month(day) - 1) / 3 * 3 + 1, 1);
      case "year" -> day -> GregorianDateMath.day(GregorianDateMath.year(day), 1, 1);
      case "decade" -> day -> firstDayOfYears(day, 10, 0);
      case "century" -> day -> firstDayOfYears(day, 100, 1);
      case "millennium" -> day -> firstDayOfYears(day, 1000, 1);
      default -> throw unknown(field);
    };
  }

  private static long firstDayOfYears(long day, int years, int origin) {
    long year = GregorianDateMath.year(day);
    return GregorianDateMath.day(year - Math.floorMod(year - origin, years), 1, 1);
  }

  /** Converts an astronomical year to the usual numbering, in which 1 BC directly precedes 1 AD. */
  private static long withoutZero(long astronomical) {
    return astronomical > 0 ? astronomical : astronomical - 1;
  }

  private static StowageException unknown(String field) {
    return new StowageException(
        SqlState.INVALID_PARAMETER_VALUE, "unit \"%s\" not recognized".formatted(field));
  }
}
