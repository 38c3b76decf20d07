package io.stowage.sql.planbuilder;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Plans aggregates such as {@code count(DISTINCT x)} as two aggregations. The first also groups by
 * x, which removes the duplicates, and the second aggregates the rows of the first. Other
 * aggregates of the same query are computed partially by the first and combined by the second.
 */
final class DistinctAggregatePlanner {
  private final LogicalPlanBuilder input;
  private final ColumnIdAllocator ids;
  private final List<Column> keys;
  private final List<AggregateCall> plain;
  private final List<AggregateCall> distinct;

  /** For each distinct argument, the column in which the first level finds it. */
  private final Map<Column, Column> values = new LinkedHashMap<>();

  private final TwoLevelAggregateSplitter levels;

  DistinctAggregatePlanner(
      LogicalPlanBuilder input,
      List<Column> keys,
      List<AggregateCall> plain,
      List<AggregateCall> distinct) {
    this.input = input;
    this.ids = input.ids();
    this.levels = new TwoLevelAggregateSplitter(ids);
    this.keys = keys;
    this.plain = plain;
    this.distinct = distinct;
  }

  LogicalPlanBuilder finish() {
    distinct.forEach(call -> call.argument().ifPresent(value -> values.put(value, value)));
    if (values.size() == 1 && plain.stream().allMatch(TwoLevelAggregateSplitter::combinesExactly)) {
      plain.forEach(levels::split);
    } else {
      expand();
    }
    for (AggregateCall call : distinct) {
      levels.second.add(
          new AggregateCall(
              call.output(), call.function(), call.argument().map(values::get), Optional.empty()));
    }
    List<Column> firstKeys =
        Stream.concat(keys.stream(), values.values().stream()).distinct().toList();
    return input
        .add(Aggregate.of(firstKeys, levels.first))
        .add(Aggregate.of(keys, levels.second))
        .extend(levels.finalProjections);
  }

  /**
   * Handles several distinct arguments. Each gets its own copy of every row, in which the other
   * arguments are NULL, and the plain aggregates get one more copy. In the first aggregation, the
   * plain aggregates then have values in just one group for each key.
   */
  private void expand() {
    List<Column> arguments = List.copyOf(values.keySet());
    values.replaceAll((value, _) -> ids.like(value));
    Function<AggregateCall, Column> read =
        call -> call.argument().orElseGet(() -> input.column(Literal.TRUE));
    Map<Column, Column> copies = new LinkedHashMap<>();
    for (AggregateCall call : plain) {
      Function<Column, Column> copy = column -> copies.computeIfAbsent(column, ids::like);
      levels.split(call, Optional.of(copy.apply(read.apply(call))), call.filter().map(copy));
    }
    ids.budget().spend((long) arguments.size() * (arguments.size() + copies.size()));
    List<List<ColumnOrLiteral>> variants = new ArrayList<>();
    for (Column argument : arguments) {
      variants.add(
          Stream.concat(only(arguments, argument::equals), only(copies.keySet(), _ -> false))
              .toList());
    }
    if (!plain.isEmpty()) {
      variants.add(
          Stream.concat(only(arguments, _ -> false), only(copies.keySet(), _ -> true)).toList());
    }
    input.add(
        new Expand(
            keys,
            Stream.concat(values.values().stream(), copies.values().stream()).toList(),
            variants));
  }

  private static Stream<ColumnOrLiteral> only(
      Collection<Column> columns, Predicate<Column> present) {
    return columns.stream()
        .map(column -> present.test(column) ? column : Literal.nullOf(column.type()));
  }
}
