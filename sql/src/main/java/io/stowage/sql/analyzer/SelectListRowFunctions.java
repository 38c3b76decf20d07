package io.stowage.sql.analyzer;

import com.google.common.collect.Streams;
import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.UnnestPlanner;
import io.stowage.sql.planbuilder.ValuesAndSeriesPlanner;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.RowFunctionResolver;
import io.stowage.sql.typing.RowFunctionResolver.RowFunction;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The functions that return rows in one select list. As in PostgreSQL, they are computed after
 * aggregates and windows, unless GROUP BY names them. Several advance together until the longest
 * ends, and one in another's arguments comes first.
 */
final class SelectListRowFunctions {
  private final LogicalPlanBuilder plan;
  private final Map<List<?>, RowCall> calls = new HashMap<>();
  private final List<RowCall> pending = new ArrayList<>();

  /** {@code depth} counts the calls that are nested in its arguments. */
  private record RowCall(
      SqlToken name, List<BoundExpression> arguments, List<Column> columns, int depth) {}

  SelectListRowFunctions(LogicalPlanBuilder plan) {
    this.plan = plan;
  }

  /** The column that a call will have once it is planned, or the one of this name. */
  BoundExpression call(SqlToken name, List<BoundExpression> arguments, Optional<SqlToken> field) {
    List<Column> columns =
        calls
            .computeIfAbsent(List.of(name.value(), arguments), _ -> register(name, arguments))
            .columns();
    if (field.isEmpty() && columns.size() > 1) {
      throw name.unsupported(name.value() + " of several columns here", "put it in FROM");
    }
    return BoundExpression.of(
        columns.stream()
            .filter(column -> field.isEmpty() || column.name().equals(field.get().value()))
            .findFirst()
            .orElseThrow(
                () ->
                    field
                        .orElse(name)
                        .error(SqlState.UNDEFINED_COLUMN, name.value() + " has no such column")));
  }

  private RowCall register(SqlToken name, List<BoundExpression> arguments) {
    RowFunction function = RowFunctionResolver.resolve(name.value(), arguments, List.of());
    List<Column> columns = new ArrayList<>();
    for (DataType type : function.types()) {
      columns.add(
          plan.ids()
              .fresh(
                  function.names().isEmpty() ? name.value() : function.names().get(columns.size()),
                  type));
    }
    int depth = readBy(arguments.stream()).mapToInt(inner -> inner.depth() + 1).max().orElse(0);
    pending.add(new RowCall(name, arguments, columns, depth));
    return pending.getLast();
  }

  private Stream<RowCall> readBy(Stream<BoundExpression> terms) {
    Set<Column> read = terms.flatMap(BoundExpression::columns).collect(Collectors.toSet());
    return pending.stream().filter(call -> !Collections.disjoint(call.columns(), read));
  }

  boolean arePending() {
    return !pending.isEmpty();
  }

  /**
   * Plans the calls so far, and returns the order of the rows that each input row becomes.
   *
   * @param restated gives an argument in terms of the plan's present columns
   */
  RelationOrder plan(UnaryOperator<BoundExpression> restated) {
    RelationOrder order = RelationOrder.ONE_ROW;
    for (List<RowCall> together :
        pending.stream()
            .collect(Collectors.groupingBy(RowCall::depth, TreeMap::new, Collectors.toList()))
            .values()) {
      RowCall first = together.getFirst();
      List<List<Expr>> values;
      if (pending.size() == 1
          && RowFunctionCallBinder.isConstantSeries(first.name(), first.arguments())) {
        ValuesAndSeriesPlanner.Series series =
            first
                .name()
                .locateErrors(
                    () ->
                        new ValuesAndSeriesPlanner(plan.ids())
                            .series(first.name().value(), first.arguments()));
        plan.join(JoinKind.INNER, series.rows().plan(), List.of());
        order = RelationOrder.byPosition(series.order());
        values =
            List.of(
                List.of(
                    TypeCoercion.to(
                        series.rows().fields().getFirst(), first.columns().getFirst().type())));
      } else {
        UnnestPlanner.UnnestedRows rows =
            UnnestPlanner.add(
                plan,
                first.name().value(),
                together.stream()
                    .map(
                        call ->
                            RowFunctionResolver.resolve(
                                call.name().value(),
                                UnnestPlanner.computedOnce(
                                    plan, call.arguments().stream().map(restated).toList()),
                                List.of()))
                    .toList());
        values = rows.columns();
        order = order.expandedBy(RelationOrder.ofElements(rows.ordinal()));
      }
      plan.extend(
          Streams.zip(
                  together.stream().flatMap(call -> call.columns().stream()),
                  values.stream().flatMap(List::stream),
                  Assignment::new)
              .toList());
    }
    pending.clear();
    return order;
  }

  /** Fails if a call is yet to be planned, unless one of these keys of DISTINCT ON reads one. */
  void requireAbsentOrAmong(Stream<BoundExpression> keys) {
    if (!pending.isEmpty() && readBy(keys).findAny().isEmpty()) {
      SqlToken name = pending.getFirst().name();
      throw name.unsupported(name.value() + " beside DISTINCT ON", "put it in FROM");
    }
  }

  /** The columns of all calls. */
  Stream<Column> columns() {
    return calls.values().stream().flatMap(call -> call.columns().stream());
  }
}
