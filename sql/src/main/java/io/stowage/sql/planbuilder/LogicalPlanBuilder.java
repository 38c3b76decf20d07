package io.stowage.sql.planbuilder;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Values;
import io.stowage.sql.typing.BoundExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Stacks operators on a plan, and projects the expressions that they need as columns. */
public final class LogicalPlanBuilder {
  private static final LogicalPlan ONE_ROW =
      LogicalPlan.of(new Values(List.of(), List.of(List.of())));

  private final ColumnIdAllocator ids;
  private final Map<Expr, Column> pending = new LinkedHashMap<>();
  private final Set<Column> pendingColumns = new HashSet<>();
  private LogicalPlan plan;
  private Set<Column> columns;

  public LogicalPlanBuilder(ColumnIdAllocator ids, LogicalPlan plan) {
    this.ids = ids;
    this.plan = plan;
    this.columns = new LinkedHashSet<>(plan.columns());
  }

  /** The one row that SELECT without FROM reads. */
  public static LogicalPlan oneRow() {
    return ONE_ROW;
  }

  public ColumnIdAllocator ids() {
    return ids;
  }

  /**
   * Whether a column is one of the rows' own, and neither an enclosing query's nor a subquery's
   * placeholder.
   */
  boolean has(Column column) {
    return columns.contains(column);
  }

  public Column column(Expr expr) {
    return column(
        expr,
        expr instanceof FunctionCall call
            ? call.function().name().toLowerCase(Locale.ROOT)
            : "constant");
  }

  /**
   * Returns a column that holds an expression, and computes it if necessary. A column of an
   * enclosing query is copied like any other value.
   */
  public Column column(Expr expr, String name) {
    if (expr instanceof Column column
        && (columns.contains(column) || pendingColumns.contains(column))) {
      return column;
    }
    if (!pending.isEmpty() && mayReadPending(expr)) {
      build();
    }
    Column column = pending.computeIfAbsent(expr, _ -> ids.fresh(name, expr.type()));
    pendingColumns.add(column);
    return column;
  }

  /** The placeholder of a subquery may read them too. The one for a random value's row does not. */
  private boolean mayReadPending(Expr expr) {
    return switch (expr) {
      case Column column -> !columns.contains(column);
      case FunctionCall call
          when call.function() == ScalarFunction.RANDOM
              || call.function() == ScalarFunction.RANDOM_UUID ->
          call.columns().anyMatch(pendingColumns::contains);
      case FunctionCall call -> call.arguments().stream().anyMatch(this::mayReadPending);
      case Literal _ -> false;
    };
  }

  /**
   * Puts each expression into a column, constants included, so that an outer join can make it NULL.
   */
  public List<BoundExpression> columns(List<BoundExpression> terms) {
    return terms.stream()
        .map(
            term ->
                term instanceof BoundExpression.Untyped
                    ? BoundExpression.of(column(term.value()))
                    : term.map(this::column))
        .toList();
  }

  public LogicalPlanBuilder filter(List<Expr> conditions) {
    return conditions.isEmpty() ? this : add(new Filter(Expr.and(conditions)));
  }

  /** Computes new columns from all that there are so far. */
  public LogicalPlanBuilder extend(List<Assignment> assignments) {
    build();
    return assignments.isEmpty()
        ? this
        : add(
            new Project(
                Stream.concat(columns.stream().map(Assignment::keep), assignments.stream())
                    .toList()));
  }

  /** Finding the keys among the conditions is left to the normalizer. */
  public LogicalPlanBuilder join(JoinKind kind, LogicalPlan right, List<Expr> conditions) {
    LogicalPlan left = build();
    if (kind == JoinKind.INNER && (left.equals(ONE_ROW) || right.equals(ONE_ROW))) {
      return continueFrom(left.equals(ONE_ROW) ? right : left).filter(conditions);
    }
    List<Column> output = new ArrayList<>(columns);
    if (!kind.isFilter()) {
      output.addAll(right.columns());
    }
    return continueFrom(
        LogicalPlan.of(new Join(kind, List.of(), Expr.and(conditions), output), left, right));
  }

  public LogicalPlanBuilder add(LogicalOperator operator) {
    return continueFrom(LogicalPlan.of(operator, build()));
  }

  /** Replaces the plan under construction. No column may be waiting to be computed. */
  public LogicalPlanBuilder continueFrom(LogicalPlan next) {
    plan = next;
    columns = new LinkedHashSet<>(next.columns());
    ids.budget().spendOnOperator(columns.size());
    return this;
  }

  public LogicalPlan build() {
    if (!pending.isEmpty()) {
      List<Assignment> assignments = new ArrayList<>();
      pending.forEach((expr, column) -> assignments.add(new Assignment(column, expr)));
      pending.clear();
      pendingColumns.clear();
      extend(assignments);
    }
    return plan;
  }

  /** The plan cut down to the columns that these fields read. */
  public RelationPlan select(List<BoundExpression> fields) {
    Map<Column, Expr> computed = new HashMap<>();
    pending.forEach((expr, column) -> computed.put(column, expr));
    List<Assignment> assignments =
        fields.stream()
            .flatMap(BoundExpression::columns)
            .distinct()
            .map(c -> new Assignment(c, computed.getOrDefault(c, c)))
            .toList();
    return new RelationPlan(LogicalPlan.of(new Project(assignments), plan), fields);
  }
}
