package io.stowage.coordinator.run;

import io.stowage.coordinator.tiling.Slot;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.Stage;
import io.stowage.optimizer.HotKeys;
import java.util.List;
import java.util.Optional;

/** What to do next about a fragment whose inputs are ready. */
sealed interface Move {
  /**
   * Run a subtree as a stage: the fragment, or one of its inputs that must be measured or fetched.
   *
   * @param stage the subtree, with any aligning exchanges that it needs
   */
  record Launch(
      PhysicalPlan subtree, PhysicalPlan stage, List<Slot> slots, Optional<Stage.Sampling> sampling)
      implements Move {}

  /** Count the first rows of an input, to prove that leaving it in place pays for a broadcast. */
  record Count(PhysicalPlan input, long bytes) implements Move {}

  /** A decision that needs the rest of the job to be planned again. */
  sealed interface Replan extends Move {}

  record CloseBounds(Scheme scheme) implements Replan {}

  record RefuseBroadcast(int held) implements Replan {}

  record Split(HotKeys keys) implements Replan {}

  record TreatAsOrdinary(String replicatedTable) implements Replan {}
}
