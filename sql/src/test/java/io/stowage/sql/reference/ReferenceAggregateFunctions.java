package io.stowage.sql.reference;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.LongBinaryOperator;

/** Aggregate functions over a list of rows. */
final class ReferenceAggregateFunctions {
  private ReferenceAggregateFunctions() {}

  static Value over(AggregateCall call, List<InterpretedRow> rows) {
    List<Value> values =
        rows.stream()
            .filter(row -> call.filter().map(row::satisfies).orElse(true))
            .map(row -> call.argument().map(row::get).orElse(Value.TRUE))
            .filter(value -> !value.equals(Value.NULL))
            .toList();
    return switch (call.function()) {
      case COUNT -> new Value.Whole(values.size());
      case SUM -> values.isEmpty() ? Value.NULL : sum(values, call.output().type());
      case MIN, BOOL_AND -> values.stream().min(Value::compare).orElse(Value.NULL);
      case MAX, BOOL_OR -> values.stream().max(Value::compare).orElse(Value.NULL);
      case BIT_AND -> bitwise(values, (a, b) -> a & b);
      case BIT_OR -> bitwise(values, (a, b) -> a | b);
      case APPROX_COUNT_DISTINCT ->
          values.isEmpty() ? Value.NULL : new Value.Whole(values.stream().distinct().count());
      case VAR_POP -> variance(values, values.size());
      case VAR_SAMP -> variance(values, values.size() - 1);

      case COVAR_POP, COVAR_SAMP, CORR, STRING_AGG ->
          throw new IllegalArgumentException("these are compared with PostgreSQL instead");
    };
  }

  private static Value bitwise(List<Value> values, LongBinaryOperator operator) {
    return values.stream()
        .reduce(
            (a, b) ->
                new Value.Whole(
                    operator.applyAsLong(((Value.Whole) a).value(), ((Value.Whole) b).value())))
        .orElse(Value.NULL);
  }

  private static Value sum(List<Value> values, DataType type) {
    if (type.equals(DataType.DOUBLE)) {
      return new Value.Real(values.stream().mapToDouble(ReferenceNumericFunctions::real).sum());
    }
    return ReferenceNumericFunctions.fit(
        values.stream()
            .map(ReferenceNumericFunctions::exact)
            .reduce(BigDecimal.ZERO, BigDecimal::add),
        type);
  }

  private static Value variance(List<Value> values, int divisor) {
    if (divisor <= 0) {
      return Value.NULL;
    }
    double mean =
        values.stream().mapToDouble(ReferenceNumericFunctions::real).average().orElseThrow();
    double squares =
        values.stream()
            .mapToDouble(v -> Math.pow(ReferenceNumericFunctions.real(v) - mean, 2))
            .sum();
    return new Value.Real(squares / divisor);
  }
}
