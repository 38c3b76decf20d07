package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.dispatch.TaskDispatcher;

/** Is told of each stage of a plan as it finishes, while the stage's output can still be read. */
public interface FinishedStageListener {
  FinishedStageListener NONE = (_, _, _, _) -> {};

  /** It may run further stages, whose ids must not be those of the plan's. */
  void finished(
      StageExecution stage,
      TaskDispatcher dispatcher,
      AttemptDataTracker data,
      AdaptiveThresholds thresholds)
      throws InterruptedException;

  /** Whether it needs all rows of this shared subplan, even if the plan itself needs none. */
  default boolean reads(int outputId) {
    return false;
  }
}
