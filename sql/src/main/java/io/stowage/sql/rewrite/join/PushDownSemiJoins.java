package io.stowage.sql.rewrite.join;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.sql.rewrite.draft.DraftPlan;
import java.util.List;
import java.util.Optional;

/**
 * Moves a SEMI join down to the one input of a join tree that it filters, if it looks selective and
 * cheap: it has only keys, and its right side is itself filtered. Other SEMI joins and all ANTI
 * joins tend to keep most rows, and are better run after the tree has dropped what it can.
 */
public final class PushDownSemiJoins {
  private PushDownSemiJoins() {}

  public static DraftPlan apply(DraftPlan node) {
    if (node.operator() instanceof Join join
        && join.kind() == JoinKind.SEMI
        && !join.keys().isEmpty()
        && join.residual().equals(Literal.TRUE)
        && node.input(JoinSide.RIGHT).containsOperator(PushDownSemiJoins::selects)) {
      return sink(node, join.keysOn(JoinSide.LEFT), node.input()).orElse(node);
    }
    return node;
  }

  /** Empty if the keys come from several inputs of an inner join: it would cut that tree in two. */
  private static Optional<DraftPlan> sink(DraftPlan semiJoin, List<Column> keys, DraftPlan target) {
    if (target.operator() instanceof Join join) {
      Optional<JoinSide> side = target.sideWith(keys).filter(one -> !join.kind().pads(one));
      if (side.isPresent()) {
        return sink(semiJoin, keys, target.input(side.get()))
            .map(sunk -> target.withInput(side.get(), sunk));
      }
    }
    return target.isJoin(JoinKind.INNER)
        ? Optional.empty()
        : Optional.of(semiJoin.withInput(JoinSide.LEFT, target));
  }

  private static boolean selects(LogicalOperator operator) {
    return switch (operator) {
      case Scan scan -> !scan.filter().equals(Literal.TRUE);
      case Filter _, Limit _, Values _ -> true;
      case MaterializedScan _,
          GenerateSeries _,
          RecursiveRows _,
          Project _,
          Expand _,
          Unnest _,
          Join _,
          Aggregate _,
          Window _,
          UnionAll _,
          ResultSink _,
          LogicalWrite _ ->
          false;
    };
  }
}
