package io.stowage.execution.aggregate;

import io.stowage.columns.vector.RandomVectors;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A random aggregate with its input. No result overflows. */
record RandomAggregateCase(Aggregate aggregate, List<Column> columns, List<List<Value>> rows) {
  static RandomAggregateCase draw(RandomVectors samples) {
    List<DataType> types = new ArrayList<>(samples.types(5));
    types.add(DataType.BOOLEAN);
    List<Column> columns =
        IntStream.range(0, types.size()).mapToObj(c -> new Column(c, "c", types.get(c))).toList();
    List<Column> keys = columns.subList(0, samples.below(Math.min(4, columns.size())));
    List<AggregateCall> calls =
        IntStream.range(100, 100 + samples.below(5))
            .mapToObj(id -> call(samples, id, columns))
            .toList();
    List<List<Value>> rows =
        samples.rows(types, samples.pick(List.of(0, 1, 30, 400, 1500))).stream()
            .map(row -> row.stream().map(RandomAggregateCase::tamed).toList())
            .toList();
    return new RandomAggregateCase(Aggregate.of(keys, calls), columns, rows);
  }

  /** With the last key made to depend on the others, if there are others. */
  RandomAggregateCase withDependentKey() {
    int last = aggregate.keys().size() - 1;
    if (last < 1) {
      return this;
    }
    Map<List<Value>, Value> firsts = new HashMap<>();
    List<List<Value>> changed = new ArrayList<>();
    for (List<Value> row : rows) {
      changed.add(new ArrayList<>(row));
      changed
          .getLast()
          .set(
              last,
              firsts.computeIfAbsent(
                  TestOperatorStreams.key(row.subList(0, last)),
                  _ ->
                      row.get(last) instanceof Value.Real
                          ? Value.canonical(row.get(last))
                          : row.get(last)));
      if (columns.get(last).type().equals(NumericType.PLAIN) && changed.size() % 3 == 0) {
        changed.getLast().set(last, Value.canonical(changed.getLast().get(last)));
      }
    }
    return new RandomAggregateCase(
        aggregate.withDistinguishingKeys(aggregate.keys().subList(0, last)), columns, changed);
  }

  private static Value tamed(Value value) {
    return switch (value) {
      case Value.Real(double x) when x == 1e300 -> new Value.Real(1e140);
      case Value.Exact _, Value.Real _, Value.Whole _, Value.Text _, Value.Binary _, Value.Null _ ->
          value;
    };
  }

  private static AggregateCall call(RandomVectors samples, int id, List<Column> columns) {
    Column argument = samples.pick(columns);
    DataType type = argument.type();
    List<AggregateFunction> functions =
        new ArrayList<>(
            List.of(AggregateFunction.COUNT, AggregateFunction.MIN, AggregateFunction.MAX));
    functions.addAll(
        switch (type.kind()) {
          case BOOLEAN -> List.of(AggregateFunction.BOOL_AND, AggregateFunction.BOOL_OR);
          case DOUBLE ->
              List.of(AggregateFunction.SUM, AggregateFunction.VAR_POP, AggregateFunction.VAR_SAMP);
          case SMALLINT, INTEGER, BIGINT ->
              List.of(
                  AggregateFunction.SUM,
                  AggregateFunction.SUM,
                  AggregateFunction.BIT_AND,
                  AggregateFunction.BIT_OR);
          case DECIMAL -> List.of(AggregateFunction.SUM, AggregateFunction.SUM);
          case TEXT,
              DATE,
              TIMESTAMP,
              TIMESTAMPTZ,
              REAL,
              UUID,
              BYTEA,
              BYTES,
              TIME,
              INTERVAL,
              JSON,
              JSONB,
              ARRAY ->
              List.of();
        });
    AggregateFunction function = samples.pick(functions);
    DataType result = type;
    if (function == AggregateFunction.COUNT) {
      result = DataType.BIGINT;
    } else if (function == AggregateFunction.SUM && !type.equals(DataType.DOUBLE)) {
      result = type.width() < Long.BYTES ? DataType.BIGINT : NumericType.PLAIN;
    }
    boolean star = function == AggregateFunction.COUNT && samples.below(2) == 0;
    return new AggregateCall(
        new Column(id, "result", result),
        function,
        star ? Optional.empty() : Optional.of(argument),
        samples.below(3) == 0 ? Optional.of(columns.getLast()) : Optional.empty());
  }

  /** The same aggregate, as what finishes a partial one. */
  static Aggregate withStates(Aggregate aggregate) {
    List<Column> states =
        aggregate.calls().stream()
            .map(call -> new Column(call.output().id() + 100, "state", call.stateType()))
            .toList();
    Column marker = new Column(999, "marker", DataType.BOOLEAN);
    return new Aggregate(
        aggregate.keys(),
        aggregate.calls(),
        Optional.of(new Aggregate.PartialStates(marker, states)));
  }

  List<List<Value>> expected() {
    return ReferenceAggregation.run(aggregate, columns, rows);
  }

  /** With the rows that agree in the first keys adjacent, in no particular order. */
  RandomAggregateCase groupedBy(int keys) {
    Map<List<Value>, List<List<Value>>> segments =
        rows.stream()
            .collect(Collectors.groupingBy(row -> TestOperatorStreams.key(row.subList(0, keys))));
    return new RandomAggregateCase(
        aggregate, columns, segments.values().stream().flatMap(List::stream).toList());
  }
}
