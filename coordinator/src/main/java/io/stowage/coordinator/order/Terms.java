package io.stowage.coordinator.order;

import io.stowage.model.access.Principal;
import io.stowage.optimizer.Planner;
import io.stowage.optimizer.Settings;
import java.util.Optional;

/** The user of a job, and the session settings that it runs under. */
public record Terms(
    Principal user, Optional<String> key, Planner planner, boolean broadcast, String engine) {
  public static final String NATIVE = "native";

  public Settings settings() {
    return Settings.DEFAULT.with(planner).withBroadcast(broadcast);
  }
}
