package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.Stage;
import io.stowage.optimizer.HotKeySplit;
import java.util.List;
import java.util.Optional;

/** What to do next about a fragment whose inputs are ready. */
sealed interface FragmentDecision {
  /**
   * Run a subtree as a stage: the fragment, or one of its inputs that must be measured or fetched.
   *
   * @param stage the subtree, with any aligning exchanges that it needs
   */
  record Launch(
      PhysicalPlan subtree,
      PhysicalPlan stage,
      List<TaskAssignment> assignments,
      Optional<Stage.Sampling> sampling)
      implements FragmentDecision {}

  /** Count the first rows of an input, to prove that leaving it in place pays for a broadcast. */
  record CountRows(PhysicalPlan input, long bytes) implements FragmentDecision {}

  /** A decision that needs the rest of the job to be planned again. */
  sealed interface Replan extends FragmentDecision {}

  record SetRangeBounds(Scheme scheme) implements Replan {}

  record RefuseBroadcast(int materializedId) implements Replan {}

  record SplitHotKeys(HotKeySplit keys) implements Replan {}

  record TreatAsUnreplicated(String replicatedTable) implements Replan {}
}
