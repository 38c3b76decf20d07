package io.stowage.sql.planbuilder;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans many aggregates such as {@code sum(CASE WHEN day = 7 THEN x END)} or {@code count(*) FILTER
 * (WHERE day = 8)} by grouping by {@code day} first. Then each of them tests a few groups instead
 * of every row. The days that none asks for make one group.
 */
final class PivotPlanner {
  /** Fewer tests of each row cost no more than a second aggregation may. */
  private static final int FEWEST_CELLS = 24;

  private final LogicalPlanBuilder input;
  private final Map<Expr, List<Cell>> cellsBySubject = new LinkedHashMap<>();

  /**
   * A call that aggregates a value where the subject equals a constant, and elsewhere {@code
   * otherwise}, which has the type of its result.
   */
  private record Cell(AggregateCall call, Optional<Expr> value, Expr constant, Literal otherwise) {
    Expr test(Expr subject) {
      return FunctionCall.predicate(ScalarFunction.EQUAL, subject, constant);
    }
  }

  PivotPlanner(LogicalPlanBuilder input) {
    this.input = input;
  }

  /** Notes what a call's argument and filter are computed from. */
  void consider(AggregateCall call, Optional<Expr> argument, Optional<Expr> filter) {
    if (filter.isPresent()) {
      consider(call, filter.get(), argument, Literal.nullOf(call.output().type()));
    } else if (argument.orElse(null) instanceof FunctionCall choice
        && choice.function() == ScalarFunction.CASE
        && choice.arguments().size() == 3) {
      forOtherGroups(call, choice.argument(2))
          .ifPresent(
              otherwise ->
                  consider(call, choice.argument(0), Optional.of(choice.argument(1)), otherwise));
    }
  }

  private void consider(AggregateCall call, Expr test, Optional<Expr> value, Literal otherwise) {
    // The value will be computed for rows that fail the test.
    if (test instanceof FunctionCall equality
        && equality.function() == ScalarFunction.EQUAL
        && equality.argument(1).columns().findAny().isEmpty()
        && equality.columns().allMatch(input::has)
        && value.stream()
            .allMatch(
                one -> one.columns().allMatch(input::has) && !RuntimeErrorRisk.of(one).matters())) {
      cellsBySubject
          .computeIfAbsent(equality.argument(0), _ -> new ArrayList<>())
          .add(new Cell(call, value, equality.argument(1), otherwise));
    }
  }

  /**
   * What stands for a whole group of rows that take the ELSE, if it does not matter how many they
   * are.
   */
  private static Optional<Literal> forOtherGroups(AggregateCall call, Expr otherwise) {
    DataType type = call.output().type();
    if (!(otherwise instanceof Literal(Value value, _))) {
      return Optional.empty();
    }
    if (value.equals(Value.NULL)
        || call.function() == AggregateFunction.MIN
        || call.function() == AggregateFunction.MAX) {
      return Optional.of(new Literal(value, type));
    }
    Value sum =
        value instanceof Value.Whole(long whole) && !type.isInteger()
            ? new Value.Exact(BigDecimal.valueOf(whole))
            : value;
    boolean isZero =
        sum.equals(new Value.Whole(0))
            || (sum instanceof Value.Exact(BigDecimal exact) && exact.signum() == 0);
    return isZero && call.function() == AggregateFunction.SUM
        ? Optional.of(new Literal(sum, type))
        : Optional.empty();
  }

  /** Adds an aggregation with these calls, in two levels if enough of them test one subject. */
  LogicalPlanBuilder aggregate(List<Column> keys, List<AggregateCall> calls) {
    return cellsBySubject.entrySet().stream()
        .max(Comparator.comparingInt(entry -> entry.getValue().size()))
        .filter(
            most ->
                most.getValue().size() >= FEWEST_CELLS
                    && calls.stream().allMatch(PivotPlanner::canSplit))
        .map(most -> inTwoLevels(keys, calls, most.getKey(), most.getValue()))
        .orElseGet(() -> input.add(Aggregate.of(keys, calls)));
  }

  /** The first level also sums rows that no cell asks for, and a sum of INTERVALs may overflow. */
  private static boolean canSplit(AggregateCall call) {
    DataType type = call.output().type();
    return TwoLevelAggregateSplitter.combinesExactly(call)
        && (call.function() != AggregateFunction.SUM
            || type.isInteger()
            || type instanceof NumericType);
  }

  /** The call for a cell's first level, whose sum must not overflow a BIGINT either. */
  private AggregateCall widened(AggregateCall call) {
    return call.function() == AggregateFunction.SUM && call.output().type().isInteger()
        ? new AggregateCall(
            input.ids().fresh("sum", NumericType.PLAIN),
            call.function(),
            call.argument(),
            call.filter())
        : call;
  }

  private LogicalPlanBuilder inTwoLevels(
      List<Column> keys, List<AggregateCall> calls, Expr subject, List<Cell> cells) {
    TwoLevelAggregateSplitter levels = new TwoLevelAggregateSplitter(input.ids());
    Set<AggregateCall> ofCells = cells.stream().map(Cell::call).collect(Collectors.toSet());
    calls.stream().filter(call -> !ofCells.contains(call)).forEach(levels::split);
    Expr isAskedFor =
        ConditionalFunctionResolver.or(
            cells.stream().map(cell -> cell.test(subject)).distinct().toList());
    Column group = input.column(ConditionalFunctionResolver.when(isAskedFor, subject), "pivot");
    Map<List<?>, Column> shared = new HashMap<>();
    List<Column> parts =
        cells.stream()
            .map(
                cell ->
                    shared.computeIfAbsent(
                        List.of(cell.call().function(), cell.call().output().type(), cell.value()),
                        _ ->
                            levels.part(
                                widened(cell.call()),
                                cell.value().map(input::column),
                                Optional.empty())))
            .toList();
    input.add(
        Aggregate.of(
            Stream.concat(keys.stream(), Stream.of(group)).distinct().toList(), levels.first));
    for (int i = 0; i < cells.size(); i++) {
      Cell cell = cells.get(i);
      levels.combine(
          cell.call(),
          input.column(
              FunctionCall.of(
                  ScalarFunction.CASE,
                  parts.get(i).type(),
                  cell.test(group),
                  parts.get(i),
                  TypeCoercion.to(cell.otherwise(), parts.get(i).type()))));
    }
    return input.add(Aggregate.of(keys, levels.second)).extend(levels.finalProjections);
  }
}
