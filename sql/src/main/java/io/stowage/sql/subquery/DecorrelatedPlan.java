package io.stowage.sql.subquery;

import io.stowage.columns.function.LosslessCasts;
import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.CorrelatedComparison;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.NearestRowPlanner;
import io.stowage.sql.rewrite.draft.ColumnRenaming;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A subquery, or the lower part of one, while it is decorrelated: a plan that reads no outer
 * column, and conditions that pick from its rows those of one outer row.
 *
 * <p>{@code FROM i WHERE i.a > o.k} is the plan {@code i} with the condition {@code i.a > o.k}. If
 * that is the whole subquery, it becomes a join on that condition. If an aggregate comes next, the
 * condition must be tested first. So {@code i} is joined on {@code i.a > d.k} to the domain d, the
 * distinct values of {@code o.k}. The condition is then {@code d.k IS NOT DISTINCT FROM o.k}, which
 * passes any operator that can be made to work for each {@code d.k} on its own.
 */
final class DecorrelatedPlan {
  private final OuterQueryRows outer;
  private final LogicalPlanBuilder plan;
  private List<Expr> conditions = new ArrayList<>();

  /** Whether every row belongs to some outer row, as it does after a join with the domain. */
  private boolean exact;

  DecorrelatedPlan(OuterQueryRows outer, LogicalPlan plan) {
    this.outer = outer;
    this.plan = new LogicalPlanBuilder(outer.ids(), plan);
  }

  /** A plan in which the given columns hold the values of these outer columns. */
  static DecorrelatedPlan keyed(
      OuterQueryRows outer,
      LogicalPlan plan,
      List<Column> outerColumns,
      List<Column> keys,
      boolean exact) {
    DecorrelatedPlan keyed = new DecorrelatedPlan(outer, plan);
    keyed.conditions.addAll(OuterQueryRows.sameValues(outerColumns, keys));
    keyed.exact = exact;
    return keyed;
  }

  OuterQueryRows outer() {
    return outer;
  }

  /** An operator that is added to it must pass on the {@link #conditionColumns}. */
  LogicalPlanBuilder plan() {
    return plan;
  }

  SubqueryCandidateRows candidates() {
    return new SubqueryCandidateRows(plan.build(), conditions);
  }

  boolean isCorrelated() {
    return !conditions.isEmpty();
  }

  boolean isExact() {
    return exact;
  }

  /** The plan's columns that the conditions read. */
  List<Column> conditionColumns() {
    return conditions.stream().flatMap(Expr::columns).filter(this::isInner).distinct().toList();
  }

  /** The outer columns that the conditions read. */
  List<Column> outerColumns() {
    return outer.among(conditions.stream().flatMap(Expr::columns));
  }

  /** Tests conjuncts without subqueries: at once where that is possible and safe, or else later. */
  void filter(List<Expr> conjuncts) {
    List<Expr> local = exact ? new ColumnRenaming(equivalents()).exprs(conjuncts) : conjuncts;
    exact &= local.stream().noneMatch(this::readsOuter);
    boolean hasUnwantedRows = hasUnwantedRows() || local.stream().anyMatch(this::readsOuter);
    List<Expr> now = new ArrayList<>();
    for (Expr conjunct : local) {
      boolean waits =
          readsOuter(conjunct) || (hasUnwantedRows && SubqueryCandidateRows.canFail(conjunct));
      (waits ? conditions : now).add(conjunct);
    }
    plan.filter(now);
  }

  /**
   * Prepares the plan for expressions that read these columns. If they can raise an error, rows
   * that belong to no outer row are removed first. The exception is an overflow in an unguarded
   * subquery's own columns, or every {@code sum(price * quantity)} would need a join with the
   * domain.
   *
   * @return for each outer column among those read, a column of the plan that can stand for it
   */
  Map<Column, Column> localize(Stream<Column> read, RuntimeErrorRisk risk) {
    List<Column> wanted = outer.among(read);
    RuntimeErrorRisk tolerated =
        wanted.isEmpty() && !outer.isConditional()
            ? RuntimeErrorRisk.OVERFLOW
            : RuntimeErrorRisk.NEGLIGIBLE;
    if ((risk.compareTo(tolerated) > 0 && hasUnwantedRows())
        || !equivalents().keySet().containsAll(wanted)) {
      joinDomain(wanted);
    }
    return equivalents();
  }

  /** Prepares the plan for an operator that must see each outer row's rows apart, by these keys. */
  List<Column> partitionKeys() {
    if (!conditions.stream().allMatch(c -> !readsInner(c) || asKey(c).isPresent())) {
      joinDomain(List.of());
    }
    return equatedKeys();
  }

  /**
   * Keeps each outer row's first rows without pairing it with all the others, if they are those
   * nearest to a bound: {@code i.at <= o.at ORDER BY i.at DESC}. Apart from that bound the
   * conditions may have keys, and bounds on the same column from the far side.
   *
   * @return false if the conditions have another form, and nothing was done
   */
  boolean keepNearest(List<SortKey> order, long count) {
    SortKey first = order.getFirst();
    List<CorrelatedComparison> near = new ArrayList<>();
    for (Expr condition : conditions) {
      if (readsInner(condition) && asKey(condition).isEmpty()) {
        Optional<CorrelatedComparison> bound =
            CorrelatedComparison.of(condition, this::isInner)
                .filter(c -> c.isBound() && LosslessCasts.unwrap(c.inner()).equals(first.column()));
        if (bound.isEmpty()) {
          return false;
        }
        bound.filter(c -> c.isUpperBound() == first.direction().descending()).ifPresent(near::add);
      }
    }
    if (near.size() != 1) {
      return false;
    }
    List<Column> keys = equatedKeys();
    conditions.add(NearestRowPlanner.amongFirst(plan, keys, near.getFirst(), order, count));
    return true;
  }

  /** Gives the inner side of each equality a column. */
  private List<Column> equatedKeys() {
    Set<Column> keys = new LinkedHashSet<>();
    conditions.replaceAll(
        condition -> {
          CorrelatedComparison equality = asKey(condition).orElse(null);
          if (equality == null) {
            return condition;
          }
          Column key = plan.column(equality.inner());
          keys.add(key);
          return equality.with(key);
        });
    return List.copyOf(keys);
  }

  /**
   * Applies all the pending conditions, so that the plan can be combined with others.
   *
   * @param outerColumns the outer columns to provide, including all that the conditions read
   * @param ahead the risk of an error in the operator that will combine the plans
   * @return the plan's columns that then hold the values of the outer columns
   */
  List<Column> keyBy(List<Column> outerColumns, RuntimeErrorRisk ahead) {
    RuntimeErrorRisk risk =
        conditions.stream().map(RuntimeErrorRisk::of).reduce(ahead, RuntimeErrorRisk::or);
    ColumnRenaming toKeys = new ColumnRenaming(localize(outerColumns.stream(), risk));
    plan.filter(
        toKeys.exprs(conditions).stream().flatMap(DecorrelatedPlan::withoutTautology).toList());
    List<Column> keys = toKeys.columns(outerColumns);
    conditions = new ArrayList<>(OuterQueryRows.sameValues(outerColumns, keys));
    return keys;
  }

  /** Pairs each row with those of another plan that belong to the same outer row. */
  void crossJoin(DecorrelatedPlan right) {
    ColumnRenaming toLeft = new ColumnRenaming(equivalents());
    exact = exact || (right.exact && !isCorrelated());
    plan.join(JoinKind.INNER, right.plan.build(), List.of());
    List<Expr> between = new ArrayList<>();
    for (Expr condition : right.conditions) {
      Expr local = toLeft.expr(condition);
      if (readsOuter(local) || RuntimeErrorRisk.of(local).matters()) {
        exact &= right.exact && conditions.stream().allMatch(right.conditions::contains);
        conditions.add(condition);
      } else {
        between.add(local);
      }
    }
    plan.filter(between);
  }

  private boolean hasUnwantedRows() {
    return !exact && (isCorrelated() || outer.isConditional());
  }

  private void joinDomain(List<Column> wanted) {
    OuterQueryRows.Domain domain =
        outer.domain(outer.among(Stream.concat(outerColumns().stream(), wanted.stream())));
    plan.join(JoinKind.INNER, domain.plan(), domain.inTermsOfCopies(candidates().conditions()));
    conditions = new ArrayList<>(domain.lookup());
    exact = true;
  }

  /**
   * Maps outer columns to the plan's columns that a condition makes identical to them. An equality
   * does not where equal values may differ, as -0.0 and 0.0 do.
   */
  private Map<Column, Column> equivalents() {
    Map<Column, Column> equivalents = new HashMap<>();
    for (Expr condition : conditions) {
      if (asKey(condition).orElse(null)
              instanceof CorrelatedComparison(ScalarFunction f, Column mine, Column theirs)
          && mine.type().equals(theirs.type())
          && (f == ScalarFunction.NOT_DISTINCT || !mine.type().equalValuesMayDiffer())) {
        equivalents.putIfAbsent(theirs, mine);
      }
    }
    return equivalents;
  }

  /** An equality whose inner side can be computed for every row, and grouped by. */
  private Optional<CorrelatedComparison> asKey(Expr condition) {
    return CorrelatedComparison.of(condition, this::isInner)
        .filter(
            c ->
                c.isEquality()
                    && readsInner(c.inner())
                    && !SubqueryCandidateRows.canFail(c.inner()));
  }

  /** What is left of an equality once both its sides are one column. */
  private static Stream<Expr> withoutTautology(Expr condition) {
    if (condition instanceof FunctionCall call
        && call.arguments().size() == 2
        && call.argument(0).equals(call.argument(1))) {
      if (call.function() == ScalarFunction.EQUAL) {
        return Stream.of(ConditionalFunctionResolver.isNotNull(call.argument(0)));
      } else if (call.function() == ScalarFunction.NOT_DISTINCT) {
        return Stream.empty();
      }
    }
    return Stream.of(condition);
  }

  private boolean readsOuter(Expr expr) {
    return expr.columns().anyMatch(outer::has);
  }

  private boolean readsInner(Expr expr) {
    return expr.columns().anyMatch(this::isInner);
  }

  private boolean isInner(Column column) {
    return !outer.has(column);
  }
}
