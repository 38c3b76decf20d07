package io.stowage.coordinator.tiling;

import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Metering;
import java.util.stream.Stream;

/**
 * Finds the operator inputs at which the naive plan has an exchange, which are the only places
 * where any plan may have one.
 */
public final class Inputs {
  private Inputs() {}

  /**
   * The inputs of an operator that has a naive twin, looking through the sorts, partial aggregates
   * and unions that only prepare rows for it.
   */
  public static Stream<PhysicalPlan> of(PhysicalPlan twin) {
    return twin.inputs().stream().flatMap(Inputs::beneath);
  }

  public static boolean onlyPrepares(PhysicalOperator operator) {
    return operator instanceof Sort || operator instanceof UnionAll || Metering.shrinks(operator);
  }

  public static boolean isReplicated(PhysicalPlan node) {
    return node.distribution() instanceof Distribution.Replicated;
  }

  /** Whether this is a join that needs nothing of one input, because every worker has the other. */
  static boolean joinsCopies(PhysicalPlan node) {
    return !isReplicated(node) && node.inputs().stream().anyMatch(Inputs::isReplicated);
  }

  private static Stream<PhysicalPlan> beneath(PhysicalPlan node) {
    return onlyPrepares(node.operator())
        ? node.inputs().stream().flatMap(Inputs::beneath)
        : Stream.of(node);
  }
}
