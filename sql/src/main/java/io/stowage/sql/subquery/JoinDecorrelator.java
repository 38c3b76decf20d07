package io.stowage.sql.subquery;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.UnionAll;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.NearestRowPlanner;
import io.stowage.sql.rewrite.draft.ColumnRenaming;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The decorrelator's rules for joins, whose right side or condition may read the left row. */
final class JoinDecorrelator {
  private final SubqueryDecorrelator decorrelator;
  private final SubqueryPlaceholders calls;
  private final SharedSubplanRegistry shared;
  private final ColumnIdAllocator ids;

  JoinDecorrelator(
      SubqueryDecorrelator decorrelator, SubqueryPlaceholders calls, SharedSubplanRegistry shared) {
    this.decorrelator = decorrelator;
    this.calls = calls;
    this.shared = shared;
    this.ids = calls.ids();
  }

  DecorrelatedPlan unnest(Join join, LogicalPlan left, LogicalPlan right, OuterQueryRows outer) {
    Expr condition = join.residual();
    return switch (join.kind()) {
      case INNER -> inner(left, right, condition, outer);
      case LEFT ->
          condition.equals(Literal.TRUE) && isNeverEmpty(right)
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
        && !join.kind().pads(JoinSide.LEFT)
        && (isLateral(plan.input(), plan.inputs().getLast()) || endsInLateral(plan.input()));
  }

  /**
   * Joins each row to the rows of a plan that reads only its columns. Projections and filters at
   * the top of that plan are moved above the join, where they can read the row as it is.
   *
   * @param guard empty, unless the plan has exactly one row
   */
  void joinLateral(DecorrelatedPlan rows, LogicalPlan right, ShortCircuitGuard guard) {
    OuterQueryRows outer = rows.outer().nested(rows.plan(), guard);
    if (!decorrelator.dependsOn(right, outer)) {
      rows.plan().join(JoinKind.INNER, decorrelator.decorrelate(right), List.of());
      return;
    }
    switch (right.operator()) {
      case Project project -> {
        joinLateral(rows, right.input(), guard);
        List<Assignment> computed =
            project.assignments().stream().filter(a -> !a.isKept()).toList();
        rows.plan().extend(decorrelator.rewriter(rows).assignments(computed, guard));
      }
      case Filter filter -> {
        joinLateral(rows, right.input(), guard);
        decorrelator.filter(rows, filter.condition());
      }
      case UnionAll _ when guard.isEmpty() && InlineRows.canCompute(right, calls) ->
          inline(rows).expand(right);
      case Aggregate aggregate
          when aggregate.keys().isEmpty()
              && InlineRows.canCompute(right.input(), calls)
              && aggregate.calls().stream().allMatch(InlineRows::canTotal) ->
          inline(rows).total(aggregate, right.input(), guard);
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
      LogicalPlanBuilder rows,
      Aggregate aggregate,
      DecorrelatedPlan input,
      Consumer<SubqueryCandidateRows> leftJoin) {
    List<AggregateCall> grouped = new ArrayList<>();
    List<Assignment> counts = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Column output = call.output();
      if (call.function() == AggregateFunction.COUNT) {
        output = ids.like(output);
        counts.add(
            new Assignment(
                call.output(), ConditionalFunctionResolver.coalesce(output, Literal.bigint(0))));
      }
      grouped.add(new AggregateCall(output, call.function(), call.argument(), call.filter()));
    }
    orderOfExtreme(aggregate).ifPresent(order -> input.keepNearest(List.of(order), 1));
    input.plan().add(Aggregate.of(input.partitionKeys(), grouped));
    leftJoin.accept(input.candidates());
    rows.extend(counts);
  }

  /** If an aggregate is a lone MIN or MAX, the order in which the first row alone decides it. */
  private static Optional<SortKey> orderOfExtreme(Aggregate aggregate) {
    if (aggregate.calls().size() != 1) {
      return Optional.empty();
    }
    AggregateCall call = aggregate.calls().getFirst();
    boolean greatest = call.function() == AggregateFunction.MAX;
    return call.argument()
        .filter(
            _ -> call.filter().isEmpty() && (greatest || call.function() == AggregateFunction.MIN))
        .map(column -> NearestRowPlanner.nearestFirst(column, greatest));
  }

  private InlineRows inline(DecorrelatedPlan rows) {
    return new InlineRows(calls, decorrelator.rewriter(rows), rows.plan());
  }

  private static boolean isNeverEmpty(LogicalPlan plan) {
    return RowCountBound.of(plan) == RowCountBound.EXACTLY_ONE
        || (InlineRows.isInline(plan) && InlineRows.isNeverEmpty(plan));
  }

  private boolean isLateral(LogicalPlan left, LogicalPlan right) {
    Set<Column> free = calls.freeColumns(right);
    return !free.isEmpty() && left.columns().stream().anyMatch(free::contains);
  }

  private DecorrelatedPlan inner(
      LogicalPlan left, LogicalPlan right, Expr condition, OuterQueryRows outer) {
    DecorrelatedPlan rows = decorrelator.unnest(left, outer);
    if (isLateral(left, right)) {
      joinLateral(rows, localized(rows, right), ShortCircuitGuard.NONE);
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
  private DecorrelatedPlan keepingLeft(
      JoinKind kind, DecorrelatedPlan rows, LogicalPlan right, Expr condition) {
    Expr rest =
        decorrelator.rewriter(rows).evaluateHarmless(condition, Set.copyOf(right.columns()));
    LogicalPlan matches =
        localized(rows, new LogicalPlanBuilder(ids, right).filter(rest.conjuncts()).build());
    OuterQueryRows outer = rows.outer().nested(rows.plan(), ShortCircuitGuard.NONE);
    outer.join(kind, decorrelator.unnest(matches, outer).candidates());
    return rows;
  }

  /**
   * Rewrites a plan to read columns of {@code rows} in place of the outer columns that they stand
   * for.
   */
  private LogicalPlan localized(DecorrelatedPlan rows, LogicalPlan plan) {
    return LogicalPlanCopier.redirect(
        calls, plan, rows.localize(calls.freeColumns(plan).stream(), calls.risk(plan)));
  }

  /**
   * Decorrelates a full join. Both sides get the outer values as extra join keys, and an output row
   * takes them from whichever side is present.
   */
  private DecorrelatedPlan full(Join join, DecorrelatedPlan left, DecorrelatedPlan right) {
    OuterQueryRows outer = left.outer();
    List<Column> outerColumns =
        outer.among(
            Stream.of(
                    left.outerColumns().stream(),
                    right.outerColumns().stream(),
                    calls.reads(join.residual()))
                .flatMap(columns -> columns));
    RuntimeErrorRisk risk = calls.risk(join.residual());
    List<Column> leftKeys = left.keyBy(outerColumns, risk);
    List<Column> rightKeys = right.keyBy(outerColumns, risk);
    Map<Column, Column> toLeft = new HashMap<>();
    List<Assignment> keys = new ArrayList<>();
    for (int i = 0; i < outerColumns.size(); i++) {
      toLeft.put(outerColumns.get(i), leftKeys.get(i));
      keys.add(
          new Assignment(
              ids.like(outerColumns.get(i)),
              ConditionalFunctionResolver.coalesce(leftKeys.get(i), rightKeys.get(i))));
    }
    List<Expr> conditions = new ArrayList<>(OuterQueryRows.sameValues(leftKeys, rightKeys));
    conditions.addAll(calls.rename(join.residual(), toLeft).conjuncts());
    LogicalPlanBuilder joined =
        calls.hasSubquery(join.residual())
            ? throughMatches(left.plan().build(), right.plan().build(), Expr.and(conditions))
            : left.plan().join(JoinKind.FULL, right.plan().build(), conditions);
    return DecorrelatedPlan.keyed(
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
  private LogicalPlanBuilder throughMatches(LogicalPlan left, LogicalPlan right, Expr condition) {
    LogicalPlan a = shared.rereadable(left);
    LogicalPlan b = shared.rereadable(right);
    Set<Column> read = calls.reads(condition).collect(Collectors.toSet());
    List<Column> fromLeft = left.columns().stream().filter(read::contains).toList();
    List<Column> fromRight = right.columns().stream().filter(read::contains).toList();
    LogicalPlanBuilder pairs =
        new LogicalPlanBuilder(ids, a).join(JoinKind.INNER, b, condition.conjuncts());
    Column matched = pairs.column(Literal.TRUE, "matched");
    pairs.add(
        Aggregate.of(
            Stream.of(fromLeft, fromRight, List.of(matched)).flatMap(List::stream).toList(),
            List.of()));
    LogicalPlanCopier.Copy matches = shared.copy(pairs.build());
    ColumnRenaming toMatches = matches.renaming();
    List<Expr> partner =
        new ArrayList<>(OuterQueryRows.sameValues(toMatches.columns(fromRight), fromRight));
    partner.add(toMatches.column(matched));
    return new LogicalPlanBuilder(ids, a)
        .join(
            JoinKind.LEFT,
            decorrelator.decorrelate(matches.plan()),
            OuterQueryRows.sameValues(fromLeft, toMatches.columns(fromLeft)))
        .join(JoinKind.FULL, b, partner);
  }
}
