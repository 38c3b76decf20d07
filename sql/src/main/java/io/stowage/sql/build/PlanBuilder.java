package io.stowage.sql.build;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Values;
import io.stowage.sql.typing.Term;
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
public final class PlanBuilder {
  private static final LogicalPlan ONE_ROW =
      LogicalPlan.of(new Values(List.of(), List.of(List.of())));

  private final ColumnIds ids;
  private final Map<Expr, Column> pending = new LinkedHashMap<>();
  private final Set<Column> pendingColumns = new HashSet<>();
  private LogicalPlan plan;
  private Set<Column> columns;

  public PlanBuilder(ColumnIds ids, LogicalPlan plan) {
    this.ids = ids;
    this.plan = plan;
    this.columns = new LinkedHashSet<>(plan.columns());
  }

  /** The one row that SELECT without FROM reads. */
  public static LogicalPlan oneRow() {
    return ONE_ROW;
  }

  public ColumnIds ids() {
    return ids;
  }

  public Column column(Expr expr) {
    return column(
        expr,
        expr instanceof Call call ? call.function().name().toLowerCase(Locale.ROOT) : "constant");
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
    if (!pending.isEmpty() && expr.columns().anyMatch(c -> !columns.contains(c))) {
      build();
    }
    Column column = pending.computeIfAbsent(expr, _ -> ids.fresh(name, expr.type()));
    pendingColumns.add(column);
    return column;
  }

  /**
   * Puts each expression into a column, constants included, so that an outer join can make it NULL.
   */
  public List<Term> columns(List<Term> terms) {
    return terms.stream()
        .map(
            term ->
                term instanceof Term.Untyped
                    ? Term.of(column(term.value()))
                    : term.map(this::column))
        .toList();
  }

  public PlanBuilder filter(List<Expr> conditions) {
    return conditions.isEmpty() ? this : add(new Filter(Expr.and(conditions)));
  }

  /** Computes new columns from all that there are so far. */
  public PlanBuilder extend(List<Assignment> assignments) {
    build();
    return assignments.isEmpty()
        ? this
        : add(
            new Project(
                Stream.concat(columns.stream().map(Assignment::keep), assignments.stream())
                    .toList()));
  }

  /** Finding the keys among the conditions is left to the normalizer. */
  public PlanBuilder join(JoinKind kind, LogicalPlan right, List<Expr> conditions) {
    LogicalPlan left = build();
    if (kind == JoinKind.INNER && (left.equals(ONE_ROW) || right.equals(ONE_ROW))) {
      return become(left.equals(ONE_ROW) ? right : left).filter(conditions);
    }
    List<Column> output = new ArrayList<>(columns);
    if (!kind.isFilter()) {
      output.addAll(right.columns());
    }
    return become(
        LogicalPlan.of(new Join(kind, List.of(), Expr.and(conditions), output), left, right));
  }

  public PlanBuilder add(LogicalOperator operator) {
    return become(LogicalPlan.of(operator, build()));
  }

  /** Replaces the plan under construction. No column may be waiting to be computed. */
  public PlanBuilder become(LogicalPlan next) {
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
  public Relation select(List<Term> fields) {
    Map<Column, Expr> computed = new HashMap<>();
    pending.forEach((expr, column) -> computed.put(column, expr));
    List<Assignment> assignments =
        fields.stream()
            .flatMap(Term::columns)
            .distinct()
            .map(c -> new Assignment(c, computed.getOrDefault(c, c)))
            .toList();
    return new Relation(LogicalPlan.of(new Project(assignments), plan), fields);
  }
}
