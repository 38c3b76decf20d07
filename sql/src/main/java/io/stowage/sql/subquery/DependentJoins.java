package io.stowage.sql.subquery;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Side;
import io.stowage.sql.build.ColumnIds;
import io.stowage.sql.build.PlanBuilder;
import io.stowage.sql.rewrite.draft.Renaming;
import io.stowage.sql.rewrite.scalar.Risk;
import io.stowage.sql.typing.Logic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The decorrelator's rules for joins, whose right side or condition may read the left row. */
final class DependentJoins {
  private final Decorrelator decorrelator;
  private final SubqueryCalls calls;
  private final SharedSubplans shared;
  private final ColumnIds ids;

  DependentJoins(Decorrelator decorrelator, SubqueryCalls calls, SharedSubplans shared) {
    this.decorrelator = decorrelator;
    this.calls = calls;
    this.shared = shared;
    this.ids = calls.ids();
  }

  UnnestedPlan unnest(Join join, LogicalPlan left, LogicalPlan right, OuterRows outer) {
    Expr condition = join.residual();
    return switch (join.kind()) {
      case INNER -> inner(left, right, condition, outer);
      case LEFT ->
          condition.equals(Literal.TRUE) && RowCount.of(right) == RowCount.EXACTLY_ONE
              ? inner(left, right, condition, outer)
              : keepingLeft(JoinKind.LEFT, decorrelator.unnest(left, outer), right, condition);
      case SEMI, ANTI ->
          keepingLeft(join.kind(), decorrelator.unnest(left, outer), right, condition);
      case RIGHT -> keepingLeft(JoinKind.LEFT, decorrelator.unnest(right, outer), left, condition);
      case FULL -> full(join, decorrelator.unnest(left, outer), decorrelator.unnest(right, outer));
    };
  }

  /** Whether a plan is a chain of inner and left joins, of which one is lateral. */
  boolean endsInLateral(LogicalPlan plan) {
    return plan.operator() instanceof Join join
        && !join.kind().pads(Side.LEFT)
        && (isLateral(plan.input(), plan.inputs().getLast()) || endsInLateral(plan.input()));
  }

  /**
   * Joins each row to the rows of a plan that reads only its columns. Projections and filters at
   * the top of that plan are moved above the join, where they can read the row as it is.
   *
   * @param guard empty, unless the plan has exactly one row
   */
  void joinLateral(UnnestedPlan rows, LogicalPlan right, Guard guard) {
    OuterRows outer = rows.outer().nested(rows.plan(), guard);
    if (!decorrelator.dependsOn(right, outer)) {
      rows.plan().join(JoinKind.INNER, decorrelator.decorrelate(right), List.of());
      return;
    }
    switch (right.operator()) {
      case Project project -> {
        joinLateral(rows, right.input(), guard);
        List<Assignment> computed =
            project.assignments().stream().filter(a -> !a.isKept()).toList();
        rows.plan().extend(decorrelator.evaluator(rows).assignments(computed, guard));
      }
      case Filter filter -> {
        joinLateral(rows, right.input(), guard);
        decorrelator.filter(rows, filter.condition());
      }
      case Aggregate aggregate when aggregate.keys().isEmpty() ->
          joinTotals(
              rows.plan(),
              aggregate,
              decorrelator.unnest(right.input(), outer),
              groups -> outer.join(JoinKind.LEFT, groups));
      default ->
          outer.join(
              guard.isEmpty() ? JoinKind.INNER : JoinKind.LEFT,
              decorrelator.unnest(right, outer).candidates());
    }
  }

  /**
   * Joins each row to the result of an aggregate without keys over the input rows that match it. A
   * row that matches none gets NULLs from the left join, which is right for every function but
   * COUNT.
   */
  void joinTotals(
      PlanBuilder rows, Aggregate aggregate, UnnestedPlan input, Consumer<Candidates> leftJoin) {
    List<AggregateCall> grouped = new ArrayList<>();
    List<Assignment> counts = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Column output = call.output();
      if (call.function() == AggregateFunction.COUNT) {
        output = ids.like(output);
        counts.add(new Assignment(call.output(), Logic.coalesce(output, Literal.bigint(0))));
      }
      grouped.add(new AggregateCall(output, call.function(), call.argument(), call.filter()));
    }
    input.plan().add(Aggregate.of(input.partitionKeys(), grouped));
    leftJoin.accept(input.candidates());
    rows.extend(counts);
  }

  private boolean isLateral(LogicalPlan left, LogicalPlan right) {
    Set<Column> free = calls.freeColumns(right);
    return !free.isEmpty() && left.columns().stream().anyMatch(free::contains);
  }

  private UnnestedPlan inner(LogicalPlan left, LogicalPlan right, Expr condition, OuterRows outer) {
    UnnestedPlan rows = decorrelator.unnest(left, outer);
    if (isLateral(left, right)) {
      joinLateral(rows, localized(rows, right), Guard.NONE);
    } else {
      rows.crossJoin(decorrelator.unnest(right, outer));
    }
    decorrelator.filter(rows, condition);
    return rows;
  }

  /**
   * Decorrelates a left, semi or anti join. The condition is treated as one more filter of the
   * right side, and the right side as a subquery of the left. So a subquery in the condition may
   * read either side, or both.
   */
  private UnnestedPlan keepingLeft(
      JoinKind kind, UnnestedPlan rows, LogicalPlan right, Expr condition) {
    Expr rest =
        decorrelator.evaluator(rows).evaluateHarmless(condition, Set.copyOf(right.columns()));
    LogicalPlan matches =
        localized(rows, new PlanBuilder(ids, right).filter(rest.conjuncts()).build());
    OuterRows outer = rows.outer().nested(rows.plan(), Guard.NONE);
    outer.join(kind, decorrelator.unnest(matches, outer).candidates());
    return rows;
  }

  /**
   * Rewrites a plan to read columns of {@code rows} in place of the outer columns that they stand
   * for.
   */
  private LogicalPlan localized(UnnestedPlan rows, LogicalPlan plan) {
    return PlanCopier.redirect(
        calls, plan, rows.localize(calls.freeColumns(plan).stream(), calls.risk(plan)));
  }

  /**
   * Decorrelates a full join. Both sides get the outer values as extra join keys, and an output row
   * takes them from whichever side is present.
   */
  private UnnestedPlan full(Join join, UnnestedPlan left, UnnestedPlan right) {
    OuterRows outer = left.outer();
    List<Column> outerColumns =
        outer.among(
            Stream.of(
                    left.outerColumns().stream(),
                    right.outerColumns().stream(),
                    calls.reads(join.residual()))
                .flatMap(columns -> columns));
    Risk risk = calls.risk(join.residual());
    List<Column> leftKeys = left.keyBy(outerColumns, risk);
    List<Column> rightKeys = right.keyBy(outerColumns, risk);
    Map<Column, Column> toLeft = new HashMap<>();
    List<Assignment> keys = new ArrayList<>();
    for (int i = 0; i < outerColumns.size(); i++) {
      toLeft.put(outerColumns.get(i), leftKeys.get(i));
      keys.add(
          new Assignment(
              ids.like(outerColumns.get(i)), Logic.coalesce(leftKeys.get(i), rightKeys.get(i))));
    }
    List<Expr> conditions = new ArrayList<>(OuterRows.sameValues(leftKeys, rightKeys));
    conditions.addAll(calls.rename(join.residual(), toLeft).conjuncts());
    PlanBuilder joined =
        calls.hasSubquery(join.residual())
            ? throughMatches(left.plan().build(), right.plan().build(), Expr.and(conditions))
            : left.plan().join(JoinKind.FULL, right.plan().build(), conditions);
    return UnnestedPlan.keyed(
        outer,
        joined.extend(keys).build(),
        outerColumns,
        keys.stream().map(Assignment::column).toList(),
        left.isExact() && right.isExact());
  }

  /**
   * A full join with a subquery in its condition. An inner join finds the distinct pairs of values
   * that match, and the two sides are then joined through those pairs.
   */
  private PlanBuilder throughMatches(LogicalPlan left, LogicalPlan right, Expr condition) {
    LogicalPlan a = shared.rereadable(left);
    LogicalPlan b = shared.rereadable(right);
    Set<Column> read = calls.reads(condition).collect(Collectors.toSet());
    List<Column> fromLeft = left.columns().stream().filter(read::contains).toList();
    List<Column> fromRight = right.columns().stream().filter(read::contains).toList();
    PlanBuilder pairs = new PlanBuilder(ids, a).join(JoinKind.INNER, b, condition.conjuncts());
    Column matched = pairs.column(Literal.TRUE, "matched");
    pairs.add(
        Aggregate.of(
            Stream.of(fromLeft, fromRight, List.of(matched)).flatMap(List::stream).toList(),
            List.of()));
    PlanCopier.Copy matches = shared.copy(pairs.build());
    Renaming toMatches = matches.renaming();
    List<Expr> partner =
        new ArrayList<>(OuterRows.sameValues(toMatches.columns(fromRight), fromRight));
    partner.add(toMatches.column(matched));
    return new PlanBuilder(ids, a)
        .join(
            JoinKind.LEFT,
            decorrelator.decorrelate(matches.plan()),
            OuterRows.sameValues(fromLeft, toMatches.columns(fromLeft)))
        .join(JoinKind.FULL, b, partner);
  }
}
