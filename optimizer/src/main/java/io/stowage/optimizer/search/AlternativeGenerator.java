package io.stowage.optimizer.search;

import io.stowage.optimizer.memo.MemoExpression;
import java.util.List;

/** Lists the ways to meet a goal. */
public interface AlternativeGenerator {
  /** The alternatives that put a sort or an exchange on top of the same group. */
  List<PlanAlternative> enforcers(OptimizationGoal goal);

  /** The alternatives that implement one of the group's expressions with the goal's properties. */
  List<PlanAlternative> implementations(OptimizationGoal goal, MemoExpression expression);
}
