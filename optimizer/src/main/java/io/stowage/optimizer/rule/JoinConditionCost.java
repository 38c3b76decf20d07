package io.stowage.optimizer.rule;

import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinBounds;
import io.stowage.model.plan.JoinSide;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.memo.MemoGroup;
import java.util.List;

/** The work of finding, among the pairs of rows with equal keys, those that a join matches. */
final class JoinConditionCost {
  private JoinConditionCost() {}

  static double of(Join join, JoinSide build, List<MemoGroup> inputs) {
    if (!join.keys().isEmpty() && join.residual().equals(Literal.TRUE)) {
      return 0;
    }
    OutputEstimate built = build.of(inputs).estimate();
    OutputEstimate probed = build.other().of(inputs).estimate();
    double candidates =
        built.rows()
            / Math.max(built.groups(join.keysOn(build)), probed.groups(join.keysOn(build.other())));
    double testingAll = OperatorCosts.comparePairs(candidates * probed.rows());
    double searching = OperatorCosts.search(built.rows() + probed.rows(), candidates);
    return searching < testingAll
            && JoinBounds.searchedBy(join, build.of(inputs).columns()).isPresent()
        ? searching
        : testingAll;
  }
}
