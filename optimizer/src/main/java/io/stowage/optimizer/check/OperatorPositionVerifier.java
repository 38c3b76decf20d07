package io.stowage.optimizer.check;

import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Window;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import java.util.Optional;

/**
 * Checks operators that are valid only directly below certain others. An exchange must feed an
 * operator whose input the naive plan also moves, since the byte bound relies on that. A partial
 * limit must feed a limit that needs no more rows.
 */
final class OperatorPositionVerifier {
  private OperatorPositionVerifier() {}

  static void check(JobPlan plan) {
    PhysicalOperator root = plan.root().operator();
    if (!(root instanceof ResultSink || root instanceof TableWrite)) {
      throw new PlanRejection("a plan must end in a result or a write").at(root);
    }
    plan.materialized()
        .values()
        .forEach(materialized -> check(materialized, Optional.empty(), false));
    check(plan.root(), Optional.empty(), false);
    FoldVerifier.check(plan);
  }

  /**
   * Checks a node and those below it.
   *
   * @param consumer the nearest operator above that does more than move, sort or shrink its input
   * @param mayMove whether that operator would have its input moved by the naive plan, and nothing
   *     but sorts, whole or cut short, and unions stands in between
   */
  private static void check(
      PhysicalPlan node, Optional<PhysicalOperator> consumer, boolean mayMove) {
    PhysicalOperator operator = node.operator();
    if (operator instanceof Exchange && !mayMove) {
      throw new PlanRejection("the naive plan moves no rows here, so the byte bound would not hold")
          .at(operator);
    }
    if (consumer.isPresent() && !keepsEnough(operator, consumer.get())) {
      throw new PlanRejection("it drops rows that the operator above needs").at(operator);
    }
    boolean inBetween =
        operator instanceof Fold
            || operator instanceof Sort
            || operator instanceof TopN
            || operator instanceof TopNPerGroup
            || operator instanceof UnionAll;
    boolean prepares =
        inBetween || operator instanceof Exchange || NaiveShuffleMeteringPoints.shrinks(operator);
    if (operator instanceof SpreadWindow spread && spread.readsSummary()) {
      check(node.input(), Optional.of(operator), false);
      node.inputs().stream()
          .skip(1)
          .forEach(summary -> check(summary, Optional.of(operator), true));
      return;
    }
    for (PhysicalPlan input : node.inputs()) {
      check(
          input,
          prepares ? consumer : Optional.of(operator),
          inBetween ? mayMove : NaiveShuffleMeteringPoints.hasNaiveTwin(operator));
    }
  }

  private static boolean keepsEnough(PhysicalOperator operator, PhysicalOperator consumer) {
    if (operator instanceof TopNPerGroup top) {
      return consumer instanceof Window window
          && window.rankLimit().equals(Optional.of(top.limit()));
    }
    if (operator instanceof TopN top) {
      return consumer instanceof Limit limit && top.count() >= limit.end();
    }
    return !(operator instanceof PartialLimit(long count))
        || (consumer instanceof Limit limit && count >= limit.end());
  }
}
