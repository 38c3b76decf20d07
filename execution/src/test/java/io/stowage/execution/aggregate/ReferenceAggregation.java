package io.stowage.execution.aggregate;

import io.stowage.columns.vector.RandomNumerics;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;

/** Aggregates by the definitions, in BigDecimal. */
final class ReferenceAggregation {
  private ReferenceAggregation() {}

  /** The groups in the order of their first rows. */
  static List<List<Value>> run(Aggregate aggregate, List<Column> columns, List<List<Value>> rows) {
    Map<List<Value>, List<List<Value>>> groups = new LinkedHashMap<>();
    if (aggregate.keys().isEmpty()) {
      groups.put(List.of(), new ArrayList<>());
    }
    for (List<Value> row : rows) {
      List<Value> key = aggregate.keys().stream().map(c -> row.get(columns.indexOf(c))).toList();
      groups.computeIfAbsent(TestOperatorStreams.key(key), _ -> new ArrayList<>()).add(row);
    }
    return groups.entrySet().stream()
        .map(
            group ->
                Stream.concat(
                        shownKeys(aggregate.keys(), columns, group.getValue()),
                        aggregate.calls().stream()
                            .map(call -> result(call, counted(call, columns, group.getValue()))))
                    .toList())
        .toList();
  }

  private static Stream<Value> shownKeys(
      List<Column> keys, List<Column> columns, List<List<Value>> rows) {
    return keys.stream()
        .map(key -> rows.stream().map(row -> row.get(columns.indexOf(key))).toList())
        .map(values -> RandomNumerics.withMostPlaces(Value.canonical(values.getFirst()), values));
  }

  private static List<Value> counted(
      AggregateCall call, List<Column> columns, List<List<Value>> rows) {
    return rows.stream()
        .filter(
            row ->
                call.filter().map(c -> row.get(columns.indexOf(c)).equals(Value.TRUE)).orElse(true))
        .map(row -> call.argument().map(c -> row.get(columns.indexOf(c))).orElse(Value.TRUE))
        .filter(value -> !value.equals(Value.NULL))
        .toList();
  }

  static Value result(AggregateCall call, List<Value> values) {
    Comparator<Value> order =
        (a, b) ->
            a instanceof Value.Real(double x) && b instanceof Value.Real(double y)
                ? Double.compare(x, y)
                : Value.compare(a, b);
    return switch (call.function()) {
      case COUNT -> new Value.Whole(values.size());
      case MIN, BOOL_AND ->
          RandomNumerics.withMostPlaces(values.stream().min(order).orElse(Value.NULL), values);
      case MAX, BOOL_OR ->
          RandomNumerics.withMostPlaces(values.stream().max(order).orElse(Value.NULL), values);
      case SUM -> values.isEmpty() ? Value.NULL : sum(call.output().type(), values);
      case BIT_AND -> bitwise(values, (a, b) -> a & b);
      case BIT_OR -> bitwise(values, (a, b) -> a | b);
      case APPROX_COUNT_DISTINCT ->
          throw new IllegalArgumentException("an estimate has no reference");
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

  private static Value sum(DataType type, List<Value> values) {
    if (nonFinite(values) != 0) {
      return new Value.Real(nonFinite(values));
    }
    BigDecimal sum =
        values.stream().map(ReferenceAggregation::exact).reduce(BigDecimal.ZERO, BigDecimal::add);
    if (type.equals(DataType.DOUBLE)) {
      return new Value.Real(sum.doubleValue());
    }
    return type.isInteger() ? new Value.Whole(sum.longValueExact()) : new Value.Exact(sum);
  }

  private static Value variance(List<Value> values, int degrees) {
    if (degrees <= 0) {
      return Value.NULL;
    }
    if (nonFinite(values) != 0) {
      return new Value.Real(Double.NaN);
    }
    BigDecimal sum = BigDecimal.ZERO;
    BigDecimal squares = BigDecimal.ZERO;
    for (Value value : values) {
      sum = sum.add(exact(value));
      squares = squares.add(exact(value).pow(2));
    }
    double numerator =
        squares.multiply(BigDecimal.valueOf(values.size())).subtract(sum.pow(2)).doubleValue();
    return new Value.Real(numerator / ((double) values.size() * degrees));
  }

  private static double nonFinite(List<Value> values) {
    return values.stream()
        .mapToDouble(v -> v instanceof Value.Real(double x) && !Double.isFinite(x) ? x : 0)
        .reduce(0, Double::sum);
  }

  private static BigDecimal exact(Value value) {
    return switch (value) {
      case Value.Whole(long x) -> BigDecimal.valueOf(x);
      case Value.Real(double x) -> new BigDecimal(x);
      case Value.Exact(BigDecimal x) -> x;
      case Value.Text _, Value.Binary _, Value.Null _ ->
          throw new IllegalArgumentException("no number: " + value);
    };
  }
}
