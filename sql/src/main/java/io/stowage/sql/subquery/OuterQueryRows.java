package io.stowage.sql.subquery;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.CorrelatedComparison;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.rewrite.draft.ColumnRenaming;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows of the enclosing query for which a subquery is evaluated: those rows of a plan that pass
 * a guard.
 */
final class OuterQueryRows {
  private final SharedSubplanRegistry shared;
  private final LogicalPlanBuilder plan;
  private final Set<Column> columns;
  private final ShortCircuitGuard guard;
  private final boolean conditional;

  /**
   * A domain: the distinct values of some outer columns. The plan returns them in {@code copies} of
   * those columns.
   */
  record Domain(LogicalPlan plan, Map<Column, Column> copies) {
    List<Expr> inTermsOfCopies(List<Expr> conditions) {
      return new ColumnRenaming(copies).exprs(conditions);
    }

    /** The conditions by which an outer row finds its values here. */
    List<Expr> lookup() {
      return sameValues(List.copyOf(copies.keySet()), List.copyOf(copies.values()));
    }
  }

  private OuterQueryRows(
      SharedSubplanRegistry shared,
      LogicalPlanBuilder plan,
      ShortCircuitGuard guard,
      boolean conditional) {
    this.shared = shared;
    this.plan = plan;
    this.columns = Set.copyOf(plan.build().columns());
    this.guard = guard;
    this.conditional = conditional;
  }

  /** For a query that is no subquery, and so is evaluated once. */
  static OuterQueryRows none(SharedSubplanRegistry shared, ColumnIdAllocator ids) {
    return new OuterQueryRows(
        shared,
        new LogicalPlanBuilder(ids, LogicalPlanBuilder.oneRow()),
        ShortCircuitGuard.NONE,
        false);
  }

  /** For a subquery of a plan which itself is evaluated for these rows. */
  OuterQueryRows nested(LogicalPlanBuilder rows, ShortCircuitGuard within) {
    return new OuterQueryRows(shared, rows, within, conditional || !within.isEmpty());
  }

  /**
   * Whether the subquery is evaluated only under a condition. If so, it must not raise an error
   * unless some row meets that condition.
   */
  boolean isConditional() {
    return conditional;
  }

  boolean has(Column column) {
    return columns.contains(column);
  }

  /** The outer columns among these, each once. */
  List<Column> among(Stream<Column> read) {
    return read.filter(columns::contains).distinct().toList();
  }

  ColumnIdAllocator ids() {
    return plan.ids();
  }

  /** Without any columns, the domain has one row if there is an outer row, and otherwise none. */
  Domain domain(List<Column> wanted) {
    List<Expr> conditions = guardConditions();
    List<Column> read =
        Stream.concat(wanted.stream(), conditions.stream().flatMap(Expr::columns)).toList();
    LogicalPlanCopier.Copy source = shared.copy(rereadable(read));
    Map<Column, Column> copies = new LinkedHashMap<>();
    wanted.forEach(column -> copies.put(column, source.renaming().column(column)));
    LogicalPlanBuilder values =
        new LogicalPlanBuilder(ids(), source.plan()).filter(source.renaming().exprs(conditions));
    values.add(
        wanted.isEmpty()
            ? new Limit(List.of(), 0, 1)
            : Aggregate.of(List.copyOf(copies.values()), List.of()));
    return new Domain(values.build(), copies);
  }

  /** Joins a subquery's rows to the outer rows. A condition that can fail comes after the guard. */
  void join(JoinKind kind, SubqueryCandidateRows candidates) {
    List<Expr> conditions = candidates.conditions();
    if (!guard.isEmpty() && conditions.stream().anyMatch(c -> RuntimeErrorRisk.of(c).matters())) {
      conditions =
          Stream.concat(guardConditions().stream(), conditions.stream().map(this::withGuardedKeys))
              .toList();
    }
    plan.join(kind, candidates.plan(), conditions);
  }

  static List<Expr> sameValues(List<Column> left, List<Column> right) {
    return IntStream.range(0, left.size())
        .<Expr>mapToObj(
            i -> FunctionCall.predicate(ScalarFunction.NOT_DISTINCT, left.get(i), right.get(i)))
        .toList();
  }

  /** The outer side of an equality may become a join key, which is computed for every row. */
  private Expr withGuardedKeys(Expr condition) {
    return CorrelatedComparison.of(condition, column -> !has(column))
        .filter(CorrelatedComparison::isEquality)
        .map(
            c ->
                new CorrelatedComparison(c.function(), c.inner(), guard.protect(c.outer()))
                    .with(c.inner()))
        .orElse(condition);
  }

  private List<Expr> guardConditions() {
    List<Expr> conditions = guard.conditions();
    conditions.forEach(
        condition -> ids().budget().spendOnOperator((int) condition.columns().count()));
    return conditions;
  }

  /**
   * A plan that has the outer values of these columns. Projections and left joins, such as those of
   * earlier subqueries, keep every row and so need not be read again.
   */
  private LogicalPlan rereadable(List<Column> read) {
    LogicalPlan source = plan.build();
    while (keepsEveryRow(source.operator()) && source.input().columns().containsAll(read)) {
      source = source.input();
      ids().budget().spend(source.columns().size());
    }
    return SharedSubplanRegistry.isRereadable(source)
        ? source
        : plan.continueFrom(shared.rereadable(plan.build())).build();
  }

  private static boolean keepsEveryRow(LogicalOperator operator) {
    return operator instanceof Project
        || (operator instanceof Join join && join.kind() == JoinKind.LEFT);
  }
}
