package io.stowage.execution.task;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinBounds;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lets an inner join search by the filter directly above it. A condition that can fail, such as one
 * with a cast, is planned there, so that no order of joins shows it more rows. Tested last in the
 * join itself, it sees no other pairs either, and its {@link JoinBounds} spare most of them.
 */
final class JoinFilterFusion {
  private JoinFilterFusion() {}

  /** The node to run below a filter. */
  static NumberedPlanNode inputOf(Filter filter, NumberedPlanNode node) {
    PhysicalPlan plan = node.plan();
    if (!(plan.operator() instanceof PhysicalJoin joining)
        || joining.join().kind() != JoinKind.INNER) {
      return node;
    }
    Join join = joining.join();
    Expr both =
        Expr.and(
            Stream.of(join.residual(), filter.condition())
                .flatMap(one -> one.conjuncts().stream())
                .toList());
    if (closedEnds(both, node.input().columns())
        <= closedEnds(join.residual(), node.input().columns())) {
      return node;
    }
    Join fused = new Join(JoinKind.INNER, join.keys(), both, join.output());
    PhysicalOperator operator =
        switch (joining) {
          case HashJoin hash -> new HashJoin(fused, hash.build());
          case MergeJoin merge -> new MergeJoin(fused, merge.directions());
        };
    return new NumberedPlanNode(
        node.number(),
        node.end(),
        new PhysicalPlan(operator, plan.inputs(), plan.delivered(), plan.estimate()),
        node.columns(),
        node.countsBytes(),
        node.inputs());
  }

  private static int closedEnds(Expr condition, List<Column> oneSide) {
    return JoinBounds.of(condition, oneSide::contains)
        .map(bounds -> bounds.areTwoSided() ? 2 : 1)
        .orElse(0);
  }
}
