package io.stowage.optimizer.estimate;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Map;
import java.util.stream.IntStream;

/** Estimates the statistics of a computed expression. */
final class ExpressionEstimator {
  private static final double MICROS_PER_DAY = 86_400e6;

  /** The assumed number of days in a date range without statistics. */
  private static final double GUESSED_DAYS = 3650;

  /** Most values lie within a few doublings of each other. */
  private static final Map<String, Double> DAYS_IN =
      Map.of(
          "year",
          365.25,
          "quarter",
          91.3,
          "month",
          30.4,
          "week",
          7.0,
          "day",
          1.0,
          "hour",
          1.0 / 24,
          "minute",
          1.0 / 1440);

  private static final Map<String, Double> VALUES_OF_FIELD =
      Map.of("quarter", 4.0, "month", 12.0, "week", 53.0, "day", 31.0, "dow", 7.0, "hour", 24.0);

  private ExpressionEstimator() {}

  static ColumnEstimate of(Expr value, OutputEstimate input) {
    return switch (value) {
      case Column column -> input.column(column);
      case Literal literal -> ColumnEstimate.guess(literal.type(), 1);
      case FunctionCall call ->
          ColumnEstimate.guess(
              call.type(),
              Math.min(mostValues(call, input), input.groups(call.columns().distinct().toList())));
    };
  }

  private static double mostValues(FunctionCall call, OutputEstimate input) {
    Expr last = call.arguments().getLast();
    String field =
        call.argument(0) instanceof Literal(Value.Text(String text), DataType _) ? text : "";
    return switch (call.function()) {
      case MODULO ->
          last instanceof Literal divisor
              ? ColumnEstimate.number(divisor.value()).map(Math::abs).orElse(Double.MAX_VALUE)
              : Double.MAX_VALUE;
      case ABS -> of(last, input).distinct();

      case EXTRACT -> VALUES_OF_FIELD.getOrDefault(field, periods(field, last, input));
      case DATE_TRUNC -> periods(field, last, input);
      case CAST ->
          Math.min(
              of(last, input).distinct(),
              call.type().equals(DataType.DATE) ? periods("day", last, input) : Double.MAX_VALUE);
      case CASE ->
          IntStream.range(0, call.arguments().size())
              .filter(i -> i % 2 == 1 || i == call.arguments().size() - 1)
              .mapToDouble(i -> of(call.argument(i), input).distinct())
              .sum();
      default -> Double.MAX_VALUE;
    };
  }

  /** How many periods of one unit the values of a date or timestamp fall into. */
  private static double periods(String unit, Expr moment, OutputEstimate input) {
    double perDay = moment.type().equals(DataType.DATE) ? 1 : MICROS_PER_DAY;
    double days =
        moment instanceof Column column
            ? input
                .column(column)
                .span()
                .map(span -> (span.max() - span.min()) / perDay)
                .orElse(GUESSED_DAYS)
            : GUESSED_DAYS;
    return 1 + days / DAYS_IN.getOrDefault(unit, Double.MIN_NORMAL);
  }
}
