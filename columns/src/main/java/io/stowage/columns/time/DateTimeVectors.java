package io.stowage.columns.time;

import static io.stowage.columns.time.DateTimeArithmetic.DAY;
import static io.stowage.columns.time.DateTimeArithmetic.FIRST_DAY;
import static io.stowage.columns.time.DateTimeArithmetic.HOUR;
import static io.stowage.columns.time.DateTimeArithmetic.LAST_DAY;
import static io.stowage.columns.time.DateTimeArithmetic.MINUTE;

import io.stowage.columns.number.CodeArithmetic;
import io.stowage.columns.number.RoundingRule;
import io.stowage.columns.vector.LongVector;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/**
 * {@link DateTimeArithmetic} and {@link DateTimeFields} for vectors without NULLs. They work on
 * codes where the bounds show that no row is out of range, and otherwise row by row.
 */
public final class DateTimeVectors {
  private DateTimeVectors() {}

  public static LongVector toDates(LongVector timestamps) {
    LongVector coded = CodeArithmetic.divide(timestamps, DAY, RoundingRule.FLOOR);
    if (coded != null) {
      return coded;
    }
    int size = timestamps.size();
    long[] micros = timestamps.values();
    int[] days = timestamps.arena().ints(size);
    int first = Integer.MAX_VALUE;
    int last = Integer.MIN_VALUE;
    for (int i = 0; i < size; i++) {
      days[i] = (int) DateTimeArithmetic.toDate(micros[i]);
      first = Math.min(first, days[i]);
      last = Math.max(last, days[i]);
    }
    for (int i = 0; i < size; i++) {
      days[i] -= first;
    }
    return LongVector.coded(days, first, 1, last - first, null, size, timestamps.arena());
  }

  public static LongVector toTimestamps(LongVector days) {
    LongVector coded =
        days.min() < FIRST_DAY
            ? null
            : CodeArithmetic.multiply(days, LongVector.constant(DAY, days.size()));
    return coded != null ? coded : CodeArithmetic.map(days, DateTimeArithmetic::toTimestamp);
  }

  public static LongVector addDays(LongVector dates, LongVector days) {
    return add(dates, days, FIRST_DAY, LAST_DAY, DateTimeArithmetic::addDays);
  }

  public static LongVector addMicros(LongVector timestamps, LongVector micros) {
    return add(timestamps, micros, FIRST_DAY * DAY, Long.MAX_VALUE, DateTimeArithmetic::addMicros);
  }

  /** The calendar is asked once for each day, if the months are constant and the days are few. */
  public static LongVector addMonths(LongVector timestamps, LongVector months) {
    if (!months.isConstant() || months.min() != (short) months.min()) {
      return LongVector.generate(
          timestamps.size(), i -> DateTimeArithmetic.addMonths(timestamps.get(i), months.get(i)));
    }
    return addMicros(
        timestamps,
        CodeArithmetic.map(
            toDates(timestamps),
            day -> DateTimeArithmetic.addMonths(day * DAY, months.min()) - day * DAY));
  }

  public static LongVector fieldOfDates(String field, LongVector dates) {
    return CodeArithmetic.map(dates, DateTimeFields.ofDate(field));
  }

  public static LongVector fieldOfTimestamps(String field, LongVector timestamps) {
    return switch (field) {
      case "epoch" -> timestamps;
      case "hour" -> clockField(field, timestamps, DAY, HOUR);
      case "minute" -> clockField(field, timestamps, HOUR, MINUTE);
      case "second", "microseconds" -> clockField(field, timestamps, MINUTE, 1);
      case "milliseconds" -> clockField(field, timestamps, MINUTE, 1000);
      default -> fieldOfDates(field, toDates(timestamps));
    };
  }

  public static LongVector truncate(String field, LongVector timestamps) {
    LongUnaryOperator truncation = DateTimeFields.truncation(field);
    return switch (field) {
      case "microseconds", "milliseconds", "second", "minute", "hour" ->
          CodeArithmetic.map(timestamps, truncation);
      default -> CodeArithmetic.map(toDates(timestamps), day -> truncation.applyAsLong(day * DAY));
    };
  }

  private static LongVector add(
      LongVector a, LongVector b, long least, long most, LongBinaryOperator checked) {
    LongVector coded = CodeArithmetic.add(a, b);
    if (coded != null && coded.min() >= least && coded.max() <= most) {
      return coded;
    }
    long[] x = a.values();
    long[] y = b.values();
    long[] sums = a.arena().longs(a.size());
    for (int i = 0; i < a.size(); i++) {
      sums[i] = checked.applyAsLong(x[i], y[i]);
    }
    return new LongVector(sums, null, a.size(), a.arena());
  }

  /** The whole units since the start of a period. */
  private static LongVector clockField(
      String field, LongVector timestamps, long period, long unit) {
    LongVector within = CodeArithmetic.modulo(timestamps, period);
    LongVector coded =
        within == null ? null : CodeArithmetic.divide(within, unit, RoundingRule.FLOOR);
    return coded != null
        ? coded
        : CodeArithmetic.map(timestamps, DateTimeFields.ofTimestamp(field));
  }
}
