package io.stowage.sql.build;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.Operand;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.type.DataType;
import io.stowage.sql.typing.Casts;
import io.stowage.sql.typing.Logic;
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
 * Aggregates over distinct values, in two levels: the first groups by the value as well, and the
 * second aggregates its rows. Plain aggregates are begun in the first and combined in the second.
 */
final class DistinctAggregates {
  private final PlanBuilder input;
  private final ColumnIds ids;
  private final List<Column> keys;
  private final List<AggregateCall> plain;
  private final List<AggregateCall> distinct;

  /** For each distinct argument, the column in which the first level finds it. */
  private final Map<Column, Column> values = new LinkedHashMap<>();

  private final List<AggregateCall> first = new ArrayList<>();
  private final List<AggregateCall> second = new ArrayList<>();
  private final List<Assignment> last = new ArrayList<>();

  DistinctAggregates(
      PlanBuilder input,
      List<Column> keys,
      List<AggregateCall> plain,
      List<AggregateCall> distinct) {
    this.input = input;
    this.ids = input.ids();
    this.keys = keys;
    this.plain = plain;
    this.distinct = distinct;
  }

  PlanBuilder finish() {
    distinct.forEach(call -> call.argument().ifPresent(value -> values.put(value, value)));
    if (values.size() == 1 && plain.stream().allMatch(DistinctAggregates::combinesExactly)) {
      plain.forEach(call -> split(call, call.argument(), call.filter()));
    } else {
      expand();
    }
    for (AggregateCall call : distinct) {
      second.add(
          new AggregateCall(
              call.output(), call.function(), call.argument().map(values::get), Optional.empty()));
    }
    List<Column> firstKeys =
        Stream.concat(keys.stream(), values.values().stream()).distinct().toList();
    return input.add(Aggregate.of(firstKeys, first)).add(Aggregate.of(keys, second)).extend(last);
  }

  /** A sum of sums of DOUBLEs would be rounded twice, and variances do not add up at all. */
  private static boolean combinesExactly(AggregateCall call) {
    return !call.stateType().equals(DataType.BYTES);
  }

  /**
   * Gives each distinct argument a copy of the row in which all else is NULL, and the plain
   * aggregates one more. These then have a single group at the first level that is not all NULLs.
   */
  private void expand() {
    List<Column> arguments = List.copyOf(values.keySet());
    values.replaceAll((value, _) -> ids.like(value));
    Function<AggregateCall, Column> read =
        call -> call.argument().orElseGet(() -> input.column(Literal.TRUE));
    Map<Column, Column> copies = new LinkedHashMap<>();
    for (AggregateCall call : plain) {
      Function<Column, Column> copy = column -> copies.computeIfAbsent(column, ids::like);
      split(call, Optional.of(copy.apply(read.apply(call))), call.filter().map(copy));
    }
    List<List<Operand>> variants = new ArrayList<>();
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

  private static Stream<Operand> only(Collection<Column> columns, Predicate<Column> present) {
    return columns.stream()
        .map(column -> present.test(column) ? column : Literal.nullOf(column.type()));
  }

  private void split(AggregateCall call, Optional<Column> argument, Optional<Column> filter) {
    Column output = call.output();
    Optional<Column> part = Optional.of(ids.like(output));
    first.add(new AggregateCall(part.get(), call.function(), argument, filter));
    if (!combinesExactly(call)) {
      second.add(new AggregateCall(output, AggregateFunction.MIN, part, Optional.empty()));
    } else if (call.function() == AggregateFunction.COUNT
        || (call.function() == AggregateFunction.SUM && output.type().isInteger())) {
      Column sum = ids.fresh("sum", DataType.decimal(DataType.MAX_PRECISION, 0));
      second.add(new AggregateCall(sum, AggregateFunction.SUM, part, Optional.empty()));
      Expr total = Casts.to(sum, output.type());
      boolean isCount = call.function() == AggregateFunction.COUNT;
      last.add(new Assignment(output, isCount ? Logic.coalesce(total, Literal.bigint(0)) : total));
    } else {
      second.add(new AggregateCall(output, call.function(), part, Optional.empty()));
    }
  }
}
