package io.stowage.sql.planbuilder;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans aggregates such as {@code count(DISTINCT x)} as two aggregations. The first also groups by
 * x, which removes the duplicates, and the second aggregates the rows of the first. Other
 * aggregates of the same query are computed partially by the first and combined by the second.
 */
final class DistinctAggregatePlanner {
  /**
   * From so many arguments on, those of one type share a column, or else each copy of a row would
   * be as wide as there are copies.
   */
  private static final int FEWEST_TO_SHARE_COLUMNS = 24;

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
    if (values.size() >= FEWEST_TO_SHARE_COLUMNS
        && distinct.stream().allMatch(call -> call.function() == AggregateFunction.COUNT)) {
      return countInSharedColumns();
    }
    if (values.size() == 1 && plain.stream().allMatch(TwoLevelAggregateSplitter::combinesExactly)) {
      plain.forEach(levels::split);
    } else {
      values.replaceAll((value, _) -> ids.like(value));
      expand(Optional.empty());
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

  /** The copies are numbered, and each count takes the rows that have its argument's number. */
  private LogicalPlanBuilder countInSharedColumns() {
    Map<DataType, Column> ofType = new HashMap<>();
    values.replaceAll(
        (value, _) -> ofType.computeIfAbsent(value.type(), type -> ids.fresh("value", type)));
    Column number = ids.fresh("argument", DataType.BIGINT);
    expand(Optional.of(number));
    input.add(
        Aggregate.of(
            Stream.of(keys, List.of(number), values.values())
                .flatMap(Collection::stream)
                .distinct()
                .toList(),
            levels.first));
    List<Column> arguments = List.copyOf(values.keySet());
    PivotPlanner counts = new PivotPlanner(input);
    for (AggregateCall call : distinct) {
      Column argument = call.argument().orElseThrow();
      Optional<Column> value = call.argument().map(values::get);
      Expr isOwn =
          FunctionCall.predicate(
              ScalarFunction.EQUAL, number, Literal.bigint(arguments.indexOf(argument)));
      levels.second.add(
          new AggregateCall(
              call.output(), call.function(), value, Optional.of(input.column(isOwn))));
      counts.consider(levels.second.getLast(), value.map(Expr.class::cast), Optional.of(isOwn));
    }
    return counts.aggregate(keys, levels.second).extend(levels.finalProjections);
  }

  /**
   * Handles several distinct arguments. Each gets its own copy of every row, in which the other
   * arguments are NULL, and the plain aggregates get one more copy. In the first aggregation, the
   * plain aggregates then have values in just one group for each key.
   */
  private void expand(Optional<Column> number) {
    Function<AggregateCall, Column> read =
        call -> call.argument().orElseGet(() -> input.column(Literal.TRUE));
    Map<Column, Column> copies = new LinkedHashMap<>();
    for (AggregateCall call : plain) {
      Function<Column, Column> copy = column -> copies.computeIfAbsent(column, ids::like);
      levels.split(call, Optional.of(copy.apply(read.apply(call))), call.filter().map(copy));
    }
    List<Column> varied =
        Stream.of(number.stream().toList(), values.values(), copies.values())
            .flatMap(Collection::stream)
            .distinct()
            .toList();
    ids.budget().spend((long) values.size() * varied.size());
    List<Map<Column, Column>> sources = new ArrayList<>();
    values.forEach((argument, column) -> sources.add(Map.of(column, argument)));
    if (!plain.isEmpty()) {
      sources.add(
          copies.keySet().stream().collect(Collectors.toMap(copies::get, source -> source)));
    }
    List<List<ColumnOrLiteral>> variants = new ArrayList<>();
    for (Map<Column, Column> present : sources) {
      Map<Column, ColumnOrLiteral> row = new HashMap<>(present);
      number.ifPresent(column -> row.put(column, Literal.bigint(variants.size())));
      variants.add(
          varied.stream()
              .map(column -> row.getOrDefault(column, Literal.nullOf(column.type())))
              .toList());
    }
    input.add(new Expand(keys, varied, variants));
  }
}
