package io.stowage.sql.subquery;

import com.google.common.collect.Lists;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A lateral plan that reads no table, such as {@code VALUES (1, fuel), (2, toll)} or a UNION ALL of
 * SELECTs without FROM. Its few rows are computed side by side, as further columns of the outer
 * row, so the outer rows stay where they are.
 */
final class InlineRows {
  private static final int MOST_ROWS = 1000;

  /** The columns that hold one row's values, and the conditions under which there is such a row. */
  private record Row(Map<Column, Column> columns, ShortCircuitGuard guard) {
    Column valueOf(Column column) {
      return columns.getOrDefault(column, column);
    }
  }

  private final SubqueryPlaceholders calls;
  private final SubqueryToJoinRewriter rewriter;
  private final LogicalPlanBuilder outer;

  InlineRows(
      SubqueryPlaceholders calls, SubqueryToJoinRewriter rewriter, LogicalPlanBuilder outer) {
    this.calls = calls;
    this.rewriter = rewriter;
    this.outer = outer;
  }

  static boolean isInline(LogicalPlan plan) {
    return plan.nodes()
            .allMatch(
                node ->
                    switch (node.operator()) {
                      case Values values -> values.rows().size() == 1;
                      case Project _, Filter _, UnionAll _ -> true;
                      case LogicalOperator _ -> false;
                    })
        && plan.nodes().filter(node -> node.inputs().isEmpty()).count() <= MOST_ROWS;
  }

  /**
   * Whether a plan is inline and all its rows may be computed before any filter above them. As in
   * PostgreSQL, a filter keeps a branch of a written UNION ALL from failing, but no row of VALUES.
   */
  static boolean canCompute(LogicalPlan plan, SubqueryPlaceholders calls) {
    return isInline(plan)
        && plan.nodes()
            .noneMatch(
                node ->
                    node.operator() instanceof UnionAll union
                        && !calls.isValuesList(union)
                        && calls.risk(node).matters());
  }

  /** Whether an inline plan has a row for every outer row. */
  static boolean isNeverEmpty(LogicalPlan plan) {
    return !(plan.operator() instanceof Filter)
        && (plan.inputs().isEmpty() || plan.inputs().stream().anyMatch(InlineRows::isNeverEmpty));
  }

  /** A sum of DOUBLEs is rounded only once, which additions cannot do. */
  static boolean canTotal(AggregateCall call) {
    return switch (call.function()) {
      case COUNT, MIN, MAX, BOOL_AND, BOOL_OR -> true;
      case SUM ->
          call.output().type().isInteger() || call.output().type().equals(NumericType.PLAIN);
      default -> false;
    };
  }

  /** Repeats each outer row for each of the plan's rows. */
  void expand(LogicalPlan plan) {
    List<Row> rows = rowsOf(plan, ShortCircuitGuard.NONE);
    boolean mayLackRows = rows.stream().anyMatch(row -> !row.guard().isEmpty());
    List<List<ColumnOrLiteral>> variants = new ArrayList<>();
    for (Row row : rows) {
      List<ColumnOrLiteral> variant =
          new ArrayList<>(Lists.transform(plan.columns(), row::valueOf));
      if (mayLackRows) {
        variant.add(outer.column(Expr.and(row.guard().conditions()), "exists"));
      }
      variants.add(variant);
    }
    List<Column> exists =
        mayLackRows ? List.of(calls.ids().fresh("exists", DataType.BOOLEAN)) : List.of();
    List<Column> varied = Stream.concat(plan.columns().stream(), exists.stream()).toList();
    outer.add(new Expand(outer.build().columns(), varied, variants)).filter(List.copyOf(exists));
  }

  /** Gives each outer row the results of an aggregate without keys over the plan's rows. */
  void total(Aggregate aggregate, LogicalPlan plan, ShortCircuitGuard guard) {
    List<Row> rows = rowsOf(plan, guard);
    List<Assignment> results = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      List<Expr> terms = rows.stream().map(row -> termOf(call, row)).toList();
      DataType type = call.output().type();
      Expr result =
          switch (call.function()) {
            case COUNT -> sum(terms.stream().map(InlineRows::oneUnlessNull).toList());
            case SUM ->
                ConditionalFunctionResolver.when(
                    ConditionalFunctionResolver.or(
                        terms.stream().map(ConditionalFunctionResolver::isNotNull).toList()),
                    sum(terms.stream().map(term -> orZero(term, type)).toList()));
            case MIN, BOOL_AND -> extreme(ScalarFunction.LEAST, terms, type);
            default -> extreme(ScalarFunction.GREATEST, terms, type);
          };
      results.add(new Assignment(call.output(), result));
    }
    outer.extend(results);
  }

  /** What a row adds to an aggregate; NULL if it does not count. */
  private static Expr termOf(AggregateCall call, Row row) {
    Expr value = call.argument().<Expr>map(row::valueOf).orElse(Literal.TRUE);
    List<Expr> conditions = new ArrayList<>(row.guard().conditions());
    call.filter().map(row::valueOf).ifPresent(conditions::add);
    return conditions.isEmpty()
        ? value
        : ConditionalFunctionResolver.when(Expr.and(conditions), value);
  }

  private static Expr oneUnlessNull(Expr term) {
    return FunctionCall.of(
        ScalarFunction.CASE,
        DataType.BIGINT,
        ConditionalFunctionResolver.isNotNull(term),
        Literal.bigint(1),
        Literal.bigint(0));
  }

  private static Expr orZero(Expr term, DataType type) {
    return ConditionalFunctionResolver.coalesce(
        TypeCoercion.to(term, type), TypeCoercion.to(LiteralTyping.integer(0), type));
  }

  private static Expr sum(List<Expr> terms) {
    if (terms.size() == 1) {
      return terms.getFirst();
    }
    int half = terms.size() / 2;
    return FunctionCall.of(
        ScalarFunction.ADD,
        terms.getFirst().type(),
        sum(terms.subList(0, half)),
        sum(terms.subList(half, terms.size())));
  }

  private static Expr extreme(ScalarFunction function, List<Expr> terms, DataType type) {
    List<Expr> typed = terms.stream().map(term -> TypeCoercion.to(term, type)).toList();
    return typed.size() == 1 ? typed.getFirst() : new FunctionCall(function, typed, type);
  }

  private List<Row> rowsOf(LogicalPlan plan, ShortCircuitGuard guard) {
    List<Row> rows = new ArrayList<>();
    switch (plan.operator()) {
      case Values values -> {
        List<Assignment> constants =
            IntStream.range(0, values.columns().size())
                .mapToObj(
                    i ->
                        new Assignment(
                            values.columns().get(i),
                            new Literal(
                                values.rows().getFirst().get(i), values.columns().get(i).type())))
                .toList();
        rows.add(extended(new Row(Map.of(), guard), constants));
      }
      case Project project -> {
        List<Assignment> computed =
            project.assignments().stream().filter(one -> !one.isKept()).toList();
        rowsOf(plan.input(), guard).forEach(row -> rows.add(extended(row, computed)));
      }
      case Filter filter -> {
        Column passes = calls.ids().fresh("passes", DataType.BOOLEAN);
        for (Row row : rowsOf(plan.input(), guard)) {
          ShortCircuitGuard narrower = row.guard();
          for (Expr conjunct : filter.condition().conjuncts()) {
            Row tested =
                extended(
                    new Row(row.columns(), narrower), List.of(new Assignment(passes, conjunct)));
            narrower = narrower.whereTrue(tested.valueOf(passes));
          }
          rows.add(new Row(row.columns(), narrower));
        }
      }
      case UnionAll union -> {
        for (int i = 0; i < plan.inputs().size(); i++) {
          for (Row row : rowsOf(plan.inputs().get(i), guard)) {
            Map<Column, Column> columns = new HashMap<>();
            for (Column source : union.sources().get(i)) {
              columns.put(union.columns().get(columns.size()), row.valueOf(source));
            }
            rows.add(new Row(columns, row.guard()));
          }
        }
      }
      case LogicalOperator other -> throw new IllegalArgumentException(other + " is not inline");
    }
    return rows;
  }

  private Row extended(Row row, List<Assignment> assignments) {
    Map<Column, Column> columns = new HashMap<>(row.columns());
    List<Assignment> own = new ArrayList<>();
    for (Assignment assignment : assignments) {
      own.add(
          new Assignment(
              calls.ids().like(assignment.column()),
              calls.rename(assignment.value(), row.columns())));
      columns.put(assignment.column(), own.getLast().column());
    }
    outer.extend(rewriter.assignments(own, row.guard()));
    return new Row(columns, row.guard());
  }
}
