package io.stowage.sql.subquery;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.plan.Write;
import io.stowage.sql.build.ColumnIds;
import io.stowage.sql.build.PlanBuilder;
import io.stowage.sql.build.Windowing;
import io.stowage.sql.rewrite.scalar.Risk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Turns subqueries and lateral joins into ordinary joins, following Neumann and Kemper's "Unnesting
 * Arbitrary Queries". There is one rule for each operator, which says how that operator is computed
 * for all outer rows at once; {@link UnnestedPlan} has an example.
 *
 * <p>It works from the outermost query inwards. By the time it reaches a subquery, the surrounding
 * plan no longer reads any outer column, and has a column of its own for each outer value that the
 * subquery needs. So a subquery depends on one plan only, that plan can be shared, and nesting does
 * not multiply the work.
 */
public final class Decorrelator {
  private final SubqueryCalls calls;
  private final SharedSubplans shared;
  private final ColumnIds ids;
  private final OuterRows noOuterRows;
  private final DependentJoins joins;

  public Decorrelator(SubqueryCalls calls, SharedSubplans shared) {
    this.calls = calls;
    this.shared = shared;
    this.ids = calls.ids();
    this.noOuterRows = OuterRows.none(shared, ids);
    this.joins = new DependentJoins(this, calls, shared);
  }

  /**
   * Removes all subqueries from a plan that reads no outer column. The result has at least the
   * original's columns.
   */
  public LogicalPlan decorrelate(LogicalPlan plan) {
    return byOperator(plan, noOuterRows).plan().build();
  }

  UnnestedPlan unnest(LogicalPlan plan, OuterRows outer) {
    return dependsOn(plan, outer)
        ? byOperator(plan, outer)
        : new UnnestedPlan(outer, decorrelate(plan));
  }

  /** Whether a plan reads the outer rows, or must not fail if there are none. */
  boolean dependsOn(LogicalPlan plan, OuterRows outer) {
    return !outer.equals(noOuterRows)
        && (!calls.freeColumns(plan).isEmpty()
            || (outer.isConditional() && calls.risk(plan) != Risk.NONE));
  }

  SubqueryEvaluator evaluator(UnnestedPlan rows) {
    return new SubqueryEvaluator(this, joins, calls, shared, rows);
  }

  /**
   * Applies a filter, testing the conjuncts without subqueries first. In {@code FROM a, b WHERE a.k
   * = b.k AND EXISTS (...)} the subquery's outer values should come from the join, and not from the
   * cross product. A conjunct that can raise an error keeps its place.
   */
  void filter(UnnestedPlan rows, Expr condition) {
    List<Expr> first = new ArrayList<>();
    List<Expr> later = new ArrayList<>();
    for (Expr conjunct : condition.conjuncts()) {
      boolean waits =
          calls.hasSubquery(conjunct) || (!later.isEmpty() && Risk.of(conjunct) == Risk.ERROR);
      (waits ? later : first).add(conjunct);
    }
    rows.filter(first);
    SubqueryEvaluator evaluator = evaluator(rows);
    later.forEach(evaluator::filter);
  }

  private UnnestedPlan byOperator(LogicalPlan plan, OuterRows outer) {

    return switch (plan.operator()) {
      case Scan _, HeldScan _, Values _, Series _ -> new UnnestedPlan(outer, plan);
      case Filter filter -> filter(filter.condition(), plan.input(), outer);
      case Project project -> project(project, unnest(plan.input(), outer));
      case Expand expand -> expand(expand, unnest(plan.input(), outer));
      case Aggregate aggregate -> aggregate(aggregate, unnest(plan.input(), outer));
      case Window window -> window(window, unnest(plan.input(), outer));
      case Limit limit -> limit(limit, unnest(plan.input(), outer));
      case UnionAll union -> union(union, plan.inputs(), outer);
      case Join join -> joins.unnest(join, plan.input(), plan.inputs().getLast(), outer);
      case Result _, Write _ -> throw new IllegalArgumentException("a root within a plan");
    };
  }

  /**
   * Conjuncts that read only the left side of a lateral join are tested below that join, so that
   * the right side is computed for fewer outer values.
   */
  private UnnestedPlan filter(Expr condition, LogicalPlan input, OuterRows outer) {
    List<Expr> conjuncts = new ArrayList<>(condition.conjuncts());
    LogicalPlan below = input;
    if (joins.endsInLateral(input)) {
      Set<Column> right = Set.copyOf(input.inputs().getLast().columns());
      List<Expr> early =
          conjuncts.stream()
              .filter(
                  c ->
                      !calls.hasSubquery(c)
                          && Risk.of(c) != Risk.ERROR
                          && c.columns().noneMatch(right::contains))
              .toList();
      conjuncts.removeAll(early);
      LogicalPlan left = new PlanBuilder(ids, input.input()).filter(early).build();
      below = LogicalPlan.of(input.operator(), left, input.inputs().getLast());
    }
    UnnestedPlan rows = unnest(below, outer);
    filter(rows, Expr.and(conjuncts));
    return rows;
  }

  private UnnestedPlan project(Project project, UnnestedPlan rows) {
    List<Assignment> computed = evaluator(rows).assignments(project.assignments(), Guard.NONE);
    Stream<Assignment> needed = rows.conditionColumns().stream().map(Assignment::keep);
    rows.plan().add(new Project(Stream.concat(computed.stream(), needed).distinct().toList()));
    return rows;
  }

  private static UnnestedPlan expand(Expand expand, UnnestedPlan rows) {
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
  private UnnestedPlan aggregate(Aggregate aggregate, UnnestedPlan rows) {
    if (!aggregate.keys().isEmpty()) {
      rows.plan()
          .add(Aggregate.of(both(rows.partitionKeys(), aggregate.keys()), aggregate.calls()));
      return rows;
    }
    if (!rows.isCorrelated()) {
      return new UnnestedPlan(rows.outer(), rows.plan().add(aggregate).build());
    }
    List<Column> outerColumns = rows.outerColumns();
    OuterRows.Domain domain = rows.outer().domain(outerColumns);
    PlanBuilder values = new PlanBuilder(ids, domain.plan());
    joins.joinTotals(
        values,
        aggregate,
        rows,
        groups ->
            values.join(JoinKind.LEFT, groups.plan(), domain.inTermsOfCopies(groups.conditions())));
    return UnnestedPlan.keyed(
        rows.outer(), values.build(), outerColumns, List.copyOf(domain.copies().values()), true);
  }

  private static UnnestedPlan window(Window window, UnnestedPlan rows) {
    List<Column> keys = both(rows.partitionKeys(), window.keys());
    rows.plan().add(new Window(keys, window.order(), window.calls(), Optional.empty()));
    return rows;
  }

  private static UnnestedPlan limit(Limit limit, UnnestedPlan rows) {
    List<Column> keys = rows.partitionKeys();
    if (keys.isEmpty()) {
      rows.plan().add(limit);
      return rows;
    }
    Expr number = Windowing.rowNumber(rows.plan(), keys, limit.order());
    List<Expr> within = new ArrayList<>();
    if (limit.offset() > 0) {
      within.add(Call.predicate(ScalarFunction.GREATER, number, Literal.bigint(limit.offset())));
    }
    if (limit.count() != Limit.ALL) {
      within.add(Call.predicate(ScalarFunction.LESS_OR_EQUAL, number, Literal.bigint(limit.end())));
    }
    rows.plan().filter(within);
    return rows;
  }

  private UnnestedPlan union(UnionAll union, List<LogicalPlan> inputs, OuterRows outer) {
    List<UnnestedPlan> branches = inputs.stream().map(input -> unnest(input, outer)).toList();
    List<Column> outerColumns =
        outer.among(branches.stream().flatMap(branch -> branch.outerColumns().stream()));
    List<List<Column>> sources = new ArrayList<>();
    for (UnnestedPlan branch : branches) {
      List<Column> own = union.sources().get(sources.size());
      sources.add(
          Stream.concat(own.stream(), branch.keyBy(outerColumns, Risk.NONE).stream()).toList());
    }
    List<Column> keys = outerColumns.stream().map(ids::like).toList();
    LogicalPlan united =
        new LogicalPlan(
            new UnionAll(both(union.columns(), keys), sources),
            branches.stream().map(branch -> branch.plan().build()).toList());
    return UnnestedPlan.keyed(
        outer, united, outerColumns, keys, branches.stream().allMatch(UnnestedPlan::isExact));
  }

  private static List<Column> both(List<Column> first, List<Column> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
