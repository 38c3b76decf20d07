package io.stowage.coordinator.statement;

import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.optimizer.OptimizerSettings;
import java.util.Optional;

/**
 * Plans and runs a query again within its attempt, without second layouts. No Begin verifies this
 * plan, so it is made for exactly the versions that the attempt has pinned.
 */
record PinnedQueryRerun(
    PlanningSnapshot snapshot,
    LogicalQuery query,
    OptimizerSettings settings,
    AttemptContext context)
    implements StatementRows.Rerun {
  /** Empty if the attempt reads no second layout anyway. */
  static Optional<StatementRows.Rerun> of(
      PlanningSnapshot snapshot,
      LogicalQuery query,
      OptimizerSettings settings,
      AttemptContext context) {
    return context.inputs().stream().allMatch(input -> input.layouts().isEmpty())
        ? Optional.empty()
        : Optional.of(new PinnedQueryRerun(snapshot, query, settings, context));
  }

  @Override
  public ExecutedPlanOutput.Rows run() throws InterruptedException {
    context.metrics().retried();
    PlanningSnapshot pinned = snapshot.with(context.inputs());
    return (ExecutedPlanOutput.Rows)
        context
            .runInstead(
                context
                    .metrics()
                    .planning(() -> pinned.plan(query, settings.withSecondLayouts(false))))
            .output();
  }
}
