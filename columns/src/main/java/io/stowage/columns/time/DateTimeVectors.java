package io.stowage.columns.time;

import static io.stowage.columns.time.DateTimeArithmetic.DAY;
import static io.stowage.columns.time.DateTimeArithmetic.FIRST_DAY;
import static io.stowage.columns.time.DateTimeArithmetic.HOUR;
import static io.stowage.columns.time.DateTimeArithmetic.LAST_DAY;
import static io.stowage.columns.time.DateTimeArithmetic.MINUTE;

import io.stowage.columns.number.CodeArithmetic;
import io.stowage.columns.number.IntegerArithmetic;
import io.stowage.columns.number.RoundingRule;
import io.stowage.columns.vector.CodeFrame;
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
    return floorDivide(timestamps, DAY);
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

  public static LongVector fieldOfDates(String field, LongVector dates) {
    return CodeArithmetic.map(dates, DateTimeFields.ofDate(field));
  }

  public static LongVector fieldOfTimestamps(String field, LongVector timestamps) {
    return switch (field) {
      case "epoch" -> timestamps;
      case "hour" -> floorDivide(floorModulo(timestamps, DAY), HOUR);
      case "minute" -> floorDivide(floorModulo(timestamps, HOUR), MINUTE);
      case "second", "microseconds" -> floorModulo(timestamps, MINUTE);
      case "milliseconds" -> floorDivide(floorModulo(timestamps, MINUTE), 1000);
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

  private static LongVector floorDivide(LongVector micros, long unit) {
    LongVector coded = CodeArithmetic.divide(micros, unit, RoundingRule.FLOOR);
    if (coded != null) {
      return coded;
    }
    return CodeFrame.narrow(
        new LongVector(
            IntegerArithmetic.floorQuotients(micros, unit), null, micros.size(), micros.arena()));
  }

  private static LongVector floorModulo(LongVector micros, long unit) {
    LongVector coded = CodeArithmetic.modulo(micros, unit);
    if (coded != null) {
      return coded;
    }
    long[] values = micros.values();
    long[] rests = IntegerArithmetic.floorQuotients(micros, unit);
    for (int i = 0; i < micros.size(); i++) {
      rests[i] = values[i] - rests[i] * unit;
    }
    return LongVector.bounded(rests, 0, unit - 1, null, micros.size(), micros.arena());
  }
}
