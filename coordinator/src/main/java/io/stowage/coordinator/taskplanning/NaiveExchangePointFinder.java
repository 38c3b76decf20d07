package io.stowage.coordinator.taskplanning;

import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import java.util.stream.Stream;

/**
 * Finds the operator inputs at which the naive plan has an exchange, which are the only places
 * where any plan may have one.
 */
public final class NaiveExchangePointFinder {
  private NaiveExchangePointFinder() {}

  /**
   * The inputs of an operator that has a naive twin, looking through the sorts, partial aggregates
   * and unions that only prepare rows for it.
   */
  public static Stream<PhysicalPlan> of(PhysicalPlan twin) {
    return NaiveShuffleMeteringPoints.naiveInputs(twin).stream()
        .flatMap(NaiveExchangePointFinder::beneath);
  }

  public static boolean movesNothing(PhysicalPlan input) {
    return input.nodes().noneMatch(node -> node.operator() instanceof Exchange);
  }

  /**
   * Whether an input produces its first rows cheaply, without an exchange or a blocking operator.
   */
  public static boolean streams(PhysicalPlan input) {
    return movesNothing(input)
        && input
            .nodes()
            .noneMatch(
                node ->
                    node.operator() instanceof Sort
                        || node.operator() instanceof SpreadWindow
                        || node.operator() instanceof Fold
                        || node.operator() instanceof HashAggregate);
  }

  public static boolean isReplicated(PhysicalPlan node) {
    return node.distribution() instanceof Distribution.Replicated;
  }

  /** Whether this is a join that needs nothing of one input, because every worker has the other. */
  public static boolean joinsReplicatedInput(PhysicalPlan node) {
    return !isReplicated(node)
        && node.inputs().stream().anyMatch(NaiveExchangePointFinder::isReplicated);
  }

  private static Stream<PhysicalPlan> beneath(PhysicalPlan node) {
    return NaiveShuffleMeteringPoints.onlyPrepares(node.operator())
        ? node.inputs().stream().flatMap(NaiveExchangePointFinder::beneath)
        : Stream.of(node);
  }
}
