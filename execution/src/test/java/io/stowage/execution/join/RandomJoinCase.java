package io.stowage.execution.join;

import io.stowage.columns.vector.RandomVectors;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A random join with its inputs, each of which has the keys, then a row number, then a small number
 * that the residual, if there is one, compares.
 */
record RandomJoinCase(Join join, List<List<Column>> columns, List<List<List<Value>>> rows) {
  static RandomJoinCase draw(RandomVectors samples, int fewestKeys) {
    List<DataType> keyTypes =
        samples.below(6) < 1 - fewestKeys
            ? List.of()
            : samples.below(3) == 0 ? List.of(DataType.BIGINT) : samples.types(3);
    List<List<Value>> domain = samples.rows(keyTypes, samples.pick(List.of(1, 5, 100, 1000)));
    List<List<Column>> columns = List.of(columns(0, keyTypes), columns(10, keyTypes));
    List<Column> left = columns.get(0);
    List<Column> right = columns.get(1);
    JoinKind kind = samples.pick(List.of(JoinKind.values()));
    List<Join.Key> keys =
        IntStream.range(0, keyTypes.size())
            .mapToObj(k -> new Join.Key(left.get(k), right.get(k), samples.below(3) == 0))
            .toList();
    Expr residual =
        samples.below(2) == 0
            ? Literal.TRUE
            : FunctionCall.predicate(ScalarFunction.LESS, left.getLast(), right.getLast());
    List<Column> output =
        (kind.isFilter() ? left.stream() : Stream.concat(right.stream(), left.stream()))
            .filter(column -> column.name().equals("number") || samples.below(2) == 0)
            .toList();
    return new RandomJoinCase(
        new Join(kind, keys, residual, output),
        columns,
        List.of(rows(samples, domain), rows(samples, domain)));
  }

  private static List<Column> columns(int firstId, List<DataType> keyTypes) {
    List<Column> columns = new ArrayList<>();
    keyTypes.forEach(type -> columns.add(new Column(firstId + columns.size(), "key", type)));
    columns.add(new Column(firstId + columns.size(), "number", DataType.BIGINT));
    columns.add(new Column(firstId + columns.size(), "small", DataType.BIGINT));
    return columns;
  }

  private static List<List<Value>> rows(RandomVectors samples, List<List<Value>> domain) {
    Stream<List<Value>> keys =
        Stream.generate(() -> samples.pick(domain))
            .limit(samples.pick(List.of(0, 1, 20, 120, 250)));
    List<List<Value>> rows = new ArrayList<>();
    for (List<Value> key : (samples.below(4) == 0 ? keys.distinct() : keys).toList()) {
      Value small = samples.below(10) == 0 ? Value.NULL : new Value.Whole(samples.below(6));
      rows.add(
          Stream.concat(key.stream(), Stream.of(new Value.Whole(rows.size()), small)).toList());
    }
    return rows;
  }

  RandomJoinCase sorted(List<SortDirection> directions) {
    Comparator<List<Value>> order = (_, _) -> 0;
    for (int k = 0; k < directions.size(); k++) {
      int key = k;
      order = order.thenComparing(row -> row.get(key), directions.get(key)::compare);
    }
    return new RandomJoinCase(
        join,
        columns,
        List.of(
            rows.get(0).stream().sorted(order).toList(),
            rows.get(1).stream().sorted(order).toList()));
  }

  BatchOperator source(RandomVectors samples, JoinSide side) {
    return TestOperatorStreams.source(samples, side.of(columns), side.of(rows));
  }

  /** The result by nested loops, with {@code outer} in the outer one. */
  List<List<Value>> expected(JoinSide outer) {
    List<List<Value>> result = new ArrayList<>();
    Set<List<Value>> matchedInner = Collections.newSetFromMap(new IdentityHashMap<>());
    for (List<Value> row : outer.of(rows)) {
      List<List<Value>> partners =
          outer.other().of(rows).stream().filter(other -> matches(outer.pair(row, other))).toList();
      matchedInner.addAll(partners);
      if (!join.kind().isFilter()) {
        partners.forEach(partner -> result.add(output(outer.pair(row, partner))));
      }
      addAlone(result, outer, row, !partners.isEmpty());
    }
    outer
        .other()
        .of(rows)
        .forEach(row -> addAlone(result, outer.other(), row, matchedInner.contains(row)));
    return result;
  }

  /** The numbers of one side's rows, as they come in a result. */
  List<Value> numbers(JoinSide side, List<List<Value>> result) {
    int position = join.output().indexOf(side.of(columns).get(join.keys().size()));
    return result.stream().map(row -> row.get(position)).toList();
  }

  private void addAlone(List<List<Value>> result, JoinSide side, List<Value> row, boolean matched) {
    if (matched
        ? join.kind() == JoinKind.SEMI && side == JoinSide.LEFT
        : join.kind().keepsUnmatched(side)) {
      result.add(output(side.pair(row, Collections.nCopies(row.size(), Value.NULL))));
    }
  }

  private boolean matches(List<List<Value>> pair) {
    List<Value> left = pair.get(0);
    List<Value> right = pair.get(1);
    for (int k = 0; k < join.keys().size(); k++) {
      if (Value.compare(left.get(k), right.get(k)) != 0
          || (left.get(k).equals(Value.NULL) && !join.keys().get(k).nullSafe())) {
        return false;
      }
    }
    return join.residual().equals(Literal.TRUE)
        || (left.getLast() instanceof Value.Whole(long a)
            && right.getLast() instanceof Value.Whole(long b)
            && a < b);
  }

  private List<Value> output(List<List<Value>> pair) {
    return join.output().stream()
        .map(column -> pair.get(column.id() / 10).get(column.id() % 10))
        .toList();
  }
}
