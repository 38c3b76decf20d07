package io.stowage.optimizer.search;

import io.stowage.model.expr.SortKey;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import java.util.List;

/**
 * An optimization goal: a memo group, and the properties required of its plan.
 *
 * @param mayMove whether the plan may have an exchange on top. Only an operator whose naive twin
 *     moves the same rows may allow that, since the byte bound relies on it.
 */
public record OptimizationGoal(MemoGroup group, RequiredProperties required, boolean mayMove)
    implements PlanAlternative {

  public static OptimizationGoal unconstrained(MemoGroup group) {
    return new OptimizationGoal(group, RequiredProperties.NOTHING, false);
  }

  public static OptimizationGoal inPlace(MemoGroup group, RequiredProperties required) {
    return new OptimizationGoal(group, group.matcher().canonical(required), false);
  }

  public static OptimizationGoal moving(MemoGroup group, RequiredProperties required) {
    return new OptimizationGoal(
        group,
        group.matcher().canonical(required),
        !(required.distribution() instanceof RequiredDistribution.Any));
  }

  public RequiredDistribution distribution() {
    return required.distribution();
  }

  public List<SortKey> order() {
    return required.order();
  }
}
