package io.stowage.coordinator.request;

import io.stowage.model.access.UserIdentity;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.transform.TransformationMode;
import java.util.Optional;

/** The user of a job, and the session settings that it runs under. */
public record JobSettings(
    UserIdentity user,
    Optional<String> key,
    PlannerMode planner,
    boolean broadcast,
    boolean secondLayouts,
    TransformationMode transformations,
    String engine) {
  public static final String NATIVE = "native";

  public static JobSettings defaultsFor(UserIdentity user) {
    return new JobSettings(
        user, Optional.empty(), PlannerMode.AWARE, true, true, TransformationMode.ON, NATIVE);
  }

  /** Whether the system runs the job for itself, at low priority. */
  public boolean isMaintenance() {
    return user.equals(UserIdentity.SYSTEM);
  }

  public OptimizerSettings optimizerSettings() {
    return OptimizerSettings.DEFAULT
        .with(planner)
        .with(transformations)
        .withBroadcast(broadcast)
        .withSecondLayouts(secondLayouts);
  }
}
