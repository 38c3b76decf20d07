package io.stowage.coordinator.request;

import io.stowage.model.access.UserIdentity;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import java.util.Optional;

/** The user of a job, and the session settings that it runs under. */
public record JobSettings(
    UserIdentity user,
    Optional<String> key,
    PlannerMode planner,
    boolean broadcast,
    String engine) {
  public static final String NATIVE = "native";

  public OptimizerSettings optimizerSettings() {
    return OptimizerSettings.DEFAULT.with(planner).withBroadcast(broadcast);
  }
}
