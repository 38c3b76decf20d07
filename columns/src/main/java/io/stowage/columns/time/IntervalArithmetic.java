package io.stowage.columns.time;

import static io.stowage.model.type.Interval.DAYS_PER_MONTH;
import static io.stowage.model.type.Interval.MICROS_PER_DAY;
import static io.stowage.model.type.Interval.MICROS_PER_SECOND;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.Interval;
import java.util.function.DoubleUnaryOperator;

/**
 * Arithmetic on INTERVALs, with PostgreSQL's results. A function throws ArithmeticException if its
 * microseconds overflow.
 */
public final class IntervalArithmetic {
  private static final int SECONDS_PER_DAY = 86_400;

  private IntervalArithmetic() {}

  public static Interval add(Interval a, Interval b) {
    return Interval.checked(
        (long) a.months() + b.months(),
        (long) a.days() + b.days(),
        Math.addExact(a.micros(), b.micros()));
  }

  public static Interval multiplyExactly(Interval interval, long factor) {
    return Interval.checked(
        Math.multiplyExact(factor, interval.months()),
        Math.multiplyExact(factor, interval.days()),
        Math.multiplyExact(factor, interval.micros()));
  }

  public static Interval multiply(Interval interval, double factor) {
    return scale(interval, part -> part * factor);
  }

  public static Interval divide(Interval interval, double divisor) {
    if (divisor == 0) {
      throw new StowageException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
    return scale(interval, part -> part / divisor);
  }

  /** A fraction of a month becomes days, and a fraction of a day becomes time. */
  private static Interval scale(Interval interval, DoubleUnaryOperator scaled) {
    double months = scaled.applyAsDouble(interval.months());
    double days = scaled.applyAsDouble(interval.days());
    double daysOfMonth = toSixPlaces(months % 1 * DAYS_PER_MONTH);
    double seconds = toSixPlaces((days % 1 + daysOfMonth - (long) daysOfMonth) * SECONDS_PER_DAY);
    long daysOfSeconds = (long) (seconds / SECONDS_PER_DAY);
    double micros =
        Math.rint(
            scaled.applyAsDouble((double) interval.micros())
                + (seconds - (double) (daysOfSeconds * SECONDS_PER_DAY)) * MICROS_PER_SECOND);
    if (!(-0x1p63 <= micros && micros < 0x1p63)) {
      throw Interval.outOfRange();
    }
    return Interval.checked(
        (long) months,
        Math.addExact((long) days, (long) daysOfMonth + daysOfSeconds),
        (long) micros);
  }

  private static double toSixPlaces(double number) {
    return Math.rint(number * MICROS_PER_SECOND) / MICROS_PER_SECOND;
  }

  /** In microseconds. A year has 365.25 days here, and a month 30. */
  public static long epoch(Interval interval) {
    long quarterDays = 1461L * (interval.months() / 12) + 120L * (interval.months() % 12);
    return Math.addExact(
        Math.multiplyExact(quarterDays, MICROS_PER_DAY / 4), interval.dayAndTimeMicros());
  }

  /** Turns 24 hours into a day, and gives the days and the time one sign. */
  public static Interval justifyHours(Interval interval) {
    long days = interval.days() + interval.micros() / MICROS_PER_DAY;
    long micros = interval.micros() % MICROS_PER_DAY;
    int borrowed = borrowed(days, micros);
    return Interval.checked(interval.months(), days - borrowed, micros + borrowed * MICROS_PER_DAY);
  }

  /** Turns 30 days into a month, and gives the months and the days one sign. */
  public static Interval justifyDays(Interval interval) {
    long months = (long) interval.months() + interval.days() / DAYS_PER_MONTH;
    int days = interval.days() % DAYS_PER_MONTH;
    int borrowed = borrowed(months, days);
    return Interval.checked(
        months - borrowed, days + (long) borrowed * DAYS_PER_MONTH, interval.micros());
  }

  private static int borrowed(long larger, long smaller) {
    return Long.signum(larger) == -Long.signum(smaller) ? Long.signum(larger) : 0;
  }

  /**
   * The difference of two TIMESTAMPs in months, days and time. A month that has to be borrowed is
   * as long as that of the earlier one.
   */
  public static Interval age(long end, long start) {
    if (end < start) {
      return multiplyExactly(age(start, end), -1);
    }
    long first = DateTimeArithmetic.toDate(start);
    long last = DateTimeArithmetic.toDate(end);
    long micros = Math.floorMod(end, MICROS_PER_DAY) - Math.floorMod(start, MICROS_PER_DAY);
    long days =
        GregorianDateMath.dayOfMonth(last)
            - GregorianDateMath.dayOfMonth(first)
            + Math.floorDiv(micros, MICROS_PER_DAY);
    long months =
        12 * (GregorianDateMath.year(last) - GregorianDateMath.year(first))
            + GregorianDateMath.month(last)
            - GregorianDateMath.month(first);
    if (days < 0) {
      months--;
      days +=
          GregorianDateMath.monthLength(
              GregorianDateMath.year(first), GregorianDateMath.month(first));
    }
    return Interval.checked(months, days, Math.floorMod(micros, MICROS_PER_DAY));
  }
}
