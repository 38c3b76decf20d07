package io.stowage.sql.subquery;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.WindowPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Turns subqueries and lateral joins into ordinary joins, following Neumann and Kemper's "Unnesting
 * Arbitrary Queries". There is one rule for each operator, which says how that operator is computed
 * for all outer rows at once; {@link DecorrelatedPlan} has an example.
 *
 * <p>It works from the outermost query inwards. By the time it reaches a subquery, the surrounding
 * plan no longer reads any outer column, and has a column of its own for each outer value that the
 * subquery needs. So a subquery depends on one plan only, that plan can be shared, and nesting does
 * not multiply the work.
 */
public final class SubqueryDecorrelator {
  /** A window has to look as many rows ahead as a LIMIT keeps. */
  private static final long MOST_NEAREST_ROWS = 1000;

  private final SubqueryPlaceholders calls;
  private final SharedSubplanRegistry shared;
  private final ColumnIdAllocator ids;
  private final OuterQueryRows noOuterRows;
  private final JoinDecorrelator joins;

  public SubqueryDecorrelator(SubqueryPlaceholders calls, SharedSubplanRegistry shared) {
    this.calls = calls;
    this.shared = shared;
    this.ids = calls.ids();
    this.noOuterRows = OuterQueryRows.none(shared, ids);
    this.joins = new JoinDecorrelator(this, calls, shared);
  }

  /**
   * Removes all subqueries from a plan that reads no outer column. The result has at least the
   * original's columns.
   */
  public LogicalPlan decorrelate(LogicalPlan plan) {
    return byOperator(plan, noOuterRows).plan().build();
  }

  DecorrelatedPlan unnest(LogicalPlan plan, OuterQueryRows outer) {
    return dependsOn(plan, outer)
        ? byOperator(plan, outer)
        : new DecorrelatedPlan(outer, decorrelate(plan));
  }

  /** Whether a plan reads the outer rows, or must not fail if there are none. */
  boolean dependsOn(LogicalPlan plan, OuterQueryRows outer) {
    return !outer.equals(noOuterRows)
        && (!calls.freeColumns(plan).isEmpty()
            || (outer.isConditional() && calls.risk(plan).matters()));
  }

  SubqueryToJoinRewriter rewriter(DecorrelatedPlan rows) {
    return new SubqueryToJoinRewriter(this, joins, calls, shared, rows);
  }

  /**
   * Applies a filter, testing the conjuncts without subqueries first. In {@code FROM a, b WHERE a.k
   * = b.k AND EXISTS (...)} the subquery's outer values should come from the join, and not from the
   * cross product. A conjunct that can raise an error keeps its place.
   */
  void filter(DecorrelatedPlan rows, Expr condition) {
    List<Expr> first = new ArrayList<>();
    List<Expr> later = new ArrayList<>();
    for (Expr conjunct : condition.conjuncts()) {
      boolean waits =
          calls.hasSubquery(conjunct)
              || (!later.isEmpty() && RuntimeErrorRisk.of(conjunct) == RuntimeErrorRisk.ERROR);
      (waits ? later : first).add(conjunct);
    }
    rows.filter(first);
    SubqueryToJoinRewriter rewriter = rewriter(rows);
    later.forEach(rewriter::filter);
  }

  private DecorrelatedPlan byOperator(LogicalPlan plan, OuterQueryRows outer) {

    return switch (plan.operator()) {
      case MaterializedScan scan when outer.isConditional() && calls.risk(plan).matters() ->
          new DecorrelatedPlan(
              outer, shared.guarded(scan, subplan -> onlyIfNeeded(subplan, outer)));
      case Scan _, MaterializedScan _, Values _, GenerateSeries _, RecursiveRows _ ->
          new DecorrelatedPlan(outer, plan);
      case Filter filter -> filter(filter.condition(), plan.input(), outer);
      case Project project -> project(project, unnest(plan.input(), outer));
      case Unnest unnest -> elements(unnest, unnest(plan.input(), outer));
      case Expand expand -> expand(expand, unnest(plan.input(), outer));
      case Aggregate aggregate -> aggregate(aggregate, unnest(plan.input(), outer));
      case Window window -> window(window, unnest(plan.input(), outer));
      case Limit limit -> limit(limit, unnest(plan.input(), outer));
      case UnionAll union -> union(union, plan.inputs(), outer);
      case Join join -> joins.unnest(join, plan.input(), plan.inputs().getLast(), outer);
      case ResultSink _, LogicalWrite _ ->
          throw new IllegalArgumentException("a root within a plan");
    };
  }

  /**
   * Conjuncts that read only the left side of a lateral join are tested below that join, so that
   * the right side is computed for fewer outer values.
   */
  private DecorrelatedPlan filter(Expr condition, LogicalPlan unguarded, OuterQueryRows outer) {
    List<Expr> conjuncts = new ArrayList<>(condition.conjuncts());
    LogicalPlan input = new RowFunctionGuards(calls).place(conjuncts, unguarded);
    LogicalPlan below = input;
    if (joins.endsInLateral(input)) {
      Set<Column> right = Set.copyOf(input.inputs().getLast().columns());
      List<Expr> early =
          conjuncts.stream()
              .filter(
                  c ->
                      !calls.hasSubquery(c)
                          && RuntimeErrorRisk.of(c) != RuntimeErrorRisk.ERROR
                          && c.columns().noneMatch(right::contains))
              .toList();
      conjuncts.removeAll(early);
      LogicalPlan left = new LogicalPlanBuilder(ids, input.input()).filter(early).build();
      below = LogicalPlan.of(input.operator(), left, input.inputs().getLast());
    }
    DecorrelatedPlan rows = unnest(below, outer);
    filter(rows, Expr.and(conjuncts));
    return rows;
  }

  /** The rows of a plan that reads no outer column, or none if there is no outer row. */
  private LogicalPlan onlyIfNeeded(LogicalPlan plan, OuterQueryRows outer) {
    return unnest(plan, outer)
        .plan()
        .join(JoinKind.INNER, outer.domain(List.of()).plan(), List.of())
        .build();
  }

  private DecorrelatedPlan project(Project project, DecorrelatedPlan rows) {
    List<Assignment> computed =
        rewriter(rows).assignments(project.assignments(), ShortCircuitGuard.NONE);
    Stream<Assignment> needed = rows.conditionColumns().stream().map(Assignment::keep);
    rows.plan().add(new Project(Stream.concat(computed.stream(), needed).distinct().toList()));
    return rows;
  }

  private static DecorrelatedPlan elements(Unnest unnest, DecorrelatedPlan rows) {
    rows.plan().add(unnest.keeping(both(unnest.kept(), rows.conditionColumns())));
    return rows;
  }

  private static DecorrelatedPlan expand(Expand expand, DecorrelatedPlan rows) {
    rows.plan()
        .add(
            new Expand(
                both(expand.kept(), rows.conditionColumns()), expand.varied(), expand.variants()));
    return rows;
  }

  /**
   * An aggregate without keys returns a row for every outer row, even for one that matches no input
   * row.
   */
  private DecorrelatedPlan aggregate(Aggregate aggregate, DecorrelatedPlan rows) {
    if (!aggregate.keys().isEmpty()) {
      rows.plan()
          .add(Aggregate.of(both(rows.partitionKeys(), aggregate.keys()), aggregate.calls()));
      return rows;
    }
    if (!rows.isCorrelated()) {
      return new DecorrelatedPlan(rows.outer(), rows.plan().add(aggregate).build());
    }
    List<Column> outerColumns = rows.outerColumns();
    OuterQueryRows.Domain domain = rows.outer().domain(outerColumns);
    LogicalPlanBuilder values = new LogicalPlanBuilder(ids, domain.plan());
    joins.joinTotals(
        values,
        aggregate,
        rows,
        groups ->
            values.join(JoinKind.LEFT, groups.plan(), domain.inTermsOfCopies(groups.conditions())));
    return DecorrelatedPlan.keyed(
        rows.outer(), values.build(), outerColumns, List.copyOf(domain.copies().values()), true);
  }

  private static DecorrelatedPlan window(Window window, DecorrelatedPlan rows) {
    List<Column> keys = both(rows.partitionKeys(), window.keys());
    rows.plan().add(new Window(keys, window.order(), window.calls(), Optional.empty()));
    return rows;
  }

  private static DecorrelatedPlan limit(Limit limit, DecorrelatedPlan rows) {
    if (!limit.order().isEmpty()
        && limit.offset() == 0
        && limit.count() > 0
        && limit.count() <= MOST_NEAREST_ROWS
        && rows.keepNearest(limit.order(), limit.count())) {
      return rows;
    }
    List<Column> keys = rows.partitionKeys();
    if (keys.isEmpty()) {
      rows.plan().add(limit);
      return rows;
    }
    Expr number = WindowPlanner.rowNumber(rows.plan(), keys, limit.order());
    List<Expr> within = new ArrayList<>();
    if (limit.offset() > 0) {
      within.add(
          FunctionCall.predicate(ScalarFunction.GREATER, number, Literal.bigint(limit.offset())));
    }
    if (limit.count() != Limit.ALL) {
      within.add(
          FunctionCall.predicate(
              ScalarFunction.LESS_OR_EQUAL, number, Literal.bigint(limit.end())));
    }
    rows.plan().filter(within);
    return rows;
  }

  private DecorrelatedPlan union(UnionAll union, List<LogicalPlan> inputs, OuterQueryRows outer) {
    List<DecorrelatedPlan> branches = inputs.stream().map(input -> unnest(input, outer)).toList();
    List<Column> outerColumns =
        outer.among(branches.stream().flatMap(branch -> branch.outerColumns().stream()));
    List<List<Column>> sources = new ArrayList<>();
    for (DecorrelatedPlan branch : branches) {
      List<Column> own = union.sources().get(sources.size());
      sources.add(
          Stream.concat(
                  own.stream(), branch.keyBy(outerColumns, RuntimeErrorRisk.NEGLIGIBLE).stream())
              .toList());
    }
    List<Column> keys = outerColumns.stream().map(ids::like).toList();
    LogicalPlan united =
        new LogicalPlan(
            new UnionAll(both(union.columns(), keys), sources),
            branches.stream().map(branch -> branch.plan().build()).toList());
    return DecorrelatedPlan.keyed(
        outer, united, outerColumns, keys, branches.stream().allMatch(DecorrelatedPlan::isExact));
  }

  private static List<Column> both(List<Column> first, List<Column> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
