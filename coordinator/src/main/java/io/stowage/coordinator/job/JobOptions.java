package io.stowage.coordinator.job;

import java.nio.file.Path;
import java.time.Duration;

/**
 * How a coordinator treats jobs.
 *
 * @param spools the folder for the input of COPY
 * @param patience how long a job waits, in all, for workers that it cannot do without
 */
public record JobOptions(int maxQueued, Path spools, Duration patience) {
  public static final int DEFAULT_MAX_QUEUED = 1000;

  /** Outlasts declaring a worker dead, or restarting it. */
  public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(15);
}
