package io.stowage.sql.analyzer;

import io.stowage.columns.function.LosslessCasts;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.CorrelatedComparison;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.NearestRowPlanner;
import io.stowage.sql.syntax.FromClauseItem;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Plans an ASOF JOIN, which pairs each left row with the one right row that has its keys and is
 * nearest in the condition's one inequality.
 */
record AsofJoinBinder(StatementBindingContext context, FromClauseItem.JoinedTable syntax) {
  private static final String OTHERWISE = "write a LATERAL subquery with ORDER BY and LIMIT 1";

  LogicalPlanBuilder join(LogicalPlanBuilder left, LogicalPlan right, List<Expr> conjuncts) {
    if (syntax.kind().pads(JoinSide.LEFT)) {
      throw syntax.token().unsupported("a RIGHT or FULL ASOF join", "write ASOF LEFT JOIN");
    }
    Predicate<Column> isRight = Set.copyOf(right.columns())::contains;
    LogicalPlanBuilder candidates = new LogicalPlanBuilder(context.ids, right);
    List<CorrelatedComparison> equalities = new ArrayList<>();
    List<CorrelatedComparison> bounds = new ArrayList<>();
    List<Expr> conditions = new ArrayList<>();
    for (Expr conjunct : conjuncts) {
      if (context.subqueries.hasSubquery(conjunct)) {
        throw syntax.token().unsupported("a subquery in the condition of an ASOF join", OTHERWISE);
      } else if (conjunct.columns().noneMatch(isRight)) {
        conditions.add(conjunct);
      } else if (conjunct.columns().allMatch(isRight)) {
        candidates.filter(List.of(conjunct));
      } else {
        CorrelatedComparison comparison =
            CorrelatedComparison.of(conjunct, isRight)
                .filter(c -> c.isEquality() || c.isBound())
                .orElseThrow(this::wrongForm);
        (comparison.isEquality() ? equalities : bounds).add(comparison);
      }
    }
    if (bounds.size() != 1) {
      throw wrongForm();
    }
    Set<Column> keys = new LinkedHashSet<>();
    for (CorrelatedComparison equality : equalities) {
      Column key = candidates.column(equality.inner());
      keys.add(key);
      conditions.add(equality.with(key));
    }
    CorrelatedComparison written = bounds.getFirst();
    Expr bare = LosslessCasts.unwrap(written.inner());
    Column time = bare instanceof Column stored ? stored : candidates.column(written.inner());
    CorrelatedComparison bound =
        bare instanceof Column
            ? written
            : new CorrelatedComparison(written.function(), time, written.outer());
    List<SortKey> order = List.of(NearestRowPlanner.nearestFirst(time, bound.isUpperBound()));
    conditions.add(bound.with(bound.inner()));
    conditions.add(NearestRowPlanner.amongFirst(candidates, List.copyOf(keys), bound, order, 1));
    return left.join(syntax.kind(), candidates.build(), conditions);
  }

  private StowageException wrongForm() {
    return syntax
        .token()
        .error(
            SqlState.FEATURE_NOT_SUPPORTED,
            "an ASOF join compares its sides by equalities and exactly one of <, <=, > and >=; for anything else, "
                + OTHERWISE);
  }
}
