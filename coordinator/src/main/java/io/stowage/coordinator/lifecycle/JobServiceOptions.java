package io.stowage.coordinator.lifecycle;

import java.nio.file.Path;
import java.time.Duration;

/**
 * The configuration of a coordinator's job service.
 *
 * @param spools the folder for the input of COPY
 * @param patience how long a job waits, in total, for workers that it cannot do without
 * @param planningTime the processor time after which a statement is refused as too large to plan
 */
public record JobServiceOptions(
    int maxQueued, Path spools, Duration patience, Duration planningTime) {
  public static final Duration DEFAULT_PLANNING_TIME = Duration.ofSeconds(3);

  public static final int DEFAULT_MAX_QUEUED = 1000;

  /** Longer than it takes to declare a worker dead, or to restart it. */
  public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(15);

  /** For a service whose plans depend on no clock, as those of tests must not. */
  public JobServiceOptions(int maxQueued, Path spools, Duration patience) {
    this(maxQueued, spools, patience, Duration.ofDays(1));
  }
}
