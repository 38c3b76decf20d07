package io.stowage.coordinator.taskplanning;

import io.stowage.model.plan.PhysicalPlan;
import java.util.List;

/** The task assignments of a stage, or the reason why it cannot run as planned. */
public sealed interface TaskPlanningResult {
  /**
   * The tasks in the order of the stage's output. The first preferred worker of each is the one
   * chosen for it.
   */
  record Planned(List<TaskAssignment> assignments) implements TaskPlanningResult {}

  /**
   * Some partition of this input is on a different worker from the rest of its task's rows.
   *
   * @param scattered the tasks that no worker can run
   */
  record NotColocated(PhysicalPlan input, List<TaskAssignment> scattered)
      implements TaskPlanningResult {}

  /** A replicated table has no copy on any worker that could run some task. */
  record MissingReplica(String table) implements TaskPlanningResult {}
}
