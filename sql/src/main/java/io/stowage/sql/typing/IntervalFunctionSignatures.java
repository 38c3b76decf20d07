package io.stowage.sql.typing;

import static io.stowage.model.type.Interval.MICROS_PER_HOUR;
import static io.stowage.model.type.Interval.MICROS_PER_MINUTE;
import static io.stowage.model.type.Interval.MICROS_PER_SECOND;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/** Declares the SQL functions that make or adjust an INTERVAL. */
final class IntervalFunctionSignatures {
  /** Years, months, weeks, days, hours, minutes and seconds. */
  private static final int PARTS = 7;

  /** The fields that are counted in months, with the months of each. */
  private static final Map<String, Long> MONTHS =
      Map.of(
          "millennium",
          12_000L,
          "century",
          1200L,
          "decade",
          120L,
          "year",
          12L,
          "quarter",
          3L,
          "month",
          1L);

  private static final Map<String, Long> MICROS =
      Map.of(
          "hour", MICROS_PER_HOUR,
          "minute", MICROS_PER_MINUTE,
          "second", MICROS_PER_SECOND,
          "millisecond", 1000L,
          "microsecond", 1L);

  private static final Literal ZERO = Literal.bigint(0);

  private IntervalFunctionSignatures() {}

  static void define(FunctionRegistry table) {
    table.expr("interval", 1, 1, a -> TypeCoercion.explicit(a.get(0), DataType.INTERVAL));
    table.expr("make_interval", 0, PARTS, IntervalFunctionSignatures::make);
    table.expr("justify_hours", 1, 1, a -> call(ScalarFunction.JUSTIFY_HOURS, a.interval(0)));
    table.expr("justify_days", 1, 1, a -> call(ScalarFunction.JUSTIFY_DAYS, a.interval(0)));
    table.expr(
        "justify_interval",
        1,
        1,
        a -> call(ScalarFunction.JUSTIFY_DAYS, call(ScalarFunction.INTERVAL_KEY, a.interval(0))));
    table.expr(
        "age",
        2,
        2,
        a -> new FunctionCall(ScalarFunction.AGE, a.clockTimes(0, 1), DataType.INTERVAL));
  }

  /** date_trunc of an INTERVAL. Empty for a field that it does not have. */
  static Optional<Expr> truncate(String field, Expr interval) {
    Expr months = Intervals.months(interval);
    Expr days = Intervals.days(interval);
    if (MONTHS.containsKey(field)) {
      return Optional.of(Intervals.of(multipleOf(MONTHS.get(field), months), ZERO, ZERO));
    }
    if (MICROS.containsKey(field)) {
      Expr micros = multipleOf(MICROS.get(field), Intervals.micros(interval));
      return Optional.of(Intervals.of(months, days, micros));
    }
    return field.equals("day") ? Optional.of(Intervals.of(months, days, ZERO)) : Optional.empty();
  }

  private static Expr make(FunctionArguments a) {
    IntFunction<Expr> part = i -> i < a.size() ? a.integer(i) : ZERO;
    Expr seconds =
        a.size() < PARTS
            ? ZERO
            : TypeCoercion.to(times(a.real(6), MICROS_PER_SECOND), DataType.BIGINT);
    return Intervals.of(
        sum(times(part.apply(0), 12), part.apply(1)),
        sum(times(part.apply(2), 7), part.apply(3)),
        sum(
            sum(times(part.apply(4), MICROS_PER_HOUR), times(part.apply(5), MICROS_PER_MINUTE)),
            seconds));
  }

  private static Expr multipleOf(long unit, Expr count) {
    return times(
        ArithmeticOperatorResolver.numbers(ScalarFunction.DIVIDE, count, Literal.bigint(unit)),
        unit);
  }

  private static Expr times(Expr count, long unit) {
    return ArithmeticOperatorResolver.numbers(ScalarFunction.MULTIPLY, count, Literal.bigint(unit));
  }

  private static Expr sum(Expr a, Expr b) {
    return ArithmeticOperatorResolver.numbers(ScalarFunction.ADD, a, b);
  }

  private static Expr call(ScalarFunction function, Expr interval) {
    return FunctionCall.of(function, DataType.INTERVAL, interval);
  }
}
