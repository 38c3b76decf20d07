package io.stowage.coordinator.lifecycle;

import java.nio.file.Path;
import java.time.Duration;

/**
 * The configuration of a coordinator's job service.
 *
 * @param spools the folder for the input of COPY
 * @param patience how long a job waits, in total, for workers that it cannot do without
 */
public record JobServiceOptions(int maxQueued, Path spools, Duration patience) {
  public static final int DEFAULT_MAX_QUEUED = 1000;

  /** Longer than it takes to declare a worker dead, or to restart it. */
  public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(15);
}
