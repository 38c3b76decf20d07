package io.stowage.optimizer.check;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reports why the checker rejects an operator. It has no stack trace, because the checker provokes
 * rejections on purpose to find out which tables a plan relies on.
 */
final class PlanRejection extends RuntimeException {
  private final @Nullable PhysicalOperator operator;

  PlanRejection(String reason) {
    this(reason, null);
  }

  private PlanRejection(String reason, @Nullable PhysicalOperator operator) {
    super(reason, null, false, false);
    this.operator = operator;
  }

  static void require(boolean condition, String reason) {
    if (!condition) {
      throw new PlanRejection(reason);
    }
  }

  PlanRejection at(PhysicalOperator culprit) {
    return new PlanRejection(String.valueOf(getMessage()), culprit);
  }

  StowageException forUser(JobPlan plan) {
    String place = operator == null ? "" : " at " + PlanPrinter.of(plan).operator(operator);
    return new StowageException(
        SqlState.INTERNAL_ERROR,
        "the plan checker rejected the plan%s: %s. This is a defect in the optimizer; SET planner = 'naive' may avoid it"
            .formatted(place, getMessage()));
  }
}
