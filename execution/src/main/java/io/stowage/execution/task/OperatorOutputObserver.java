package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.model.plan.PhysicalPlan;

/** Sees what every node of a task returns, so that a test can check what the plan claims of it. */
@FunctionalInterface
public interface OperatorOutputObserver {
  OperatorOutputObserver NONE = (_, _, _) -> {};

  /**
   * Called on the task's thread, for each batch in order. A build side that tasks share is seen by
   * the task that loads it, and the scan below an exchange by none.
   */
  void observe(int node, PhysicalPlan plan, Batch batch);
}
