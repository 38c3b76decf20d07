package io.stowage.model.scheduling;

import java.time.Instant;
import java.util.Optional;

/** All that decides a job's turn on the workers, apart from its user and its service so far. */
public record SchedulingClass(String pool, long share, JobUrgency urgency, Instant submitted) {
  public static final SchedulingClass DEFAULT =
      of(ResourcePool.DEFAULT, JobUrgency.NORMAL, Instant.EPOCH);

  /** That of a job of the system for which users' jobs wait. It has no handicap. */
  public static final SchedulingClass AWAITED_BACKGROUND =
      of(ResourcePool.DEFAULT, new JobUrgency(JobPriority.HIGH, Optional.empty()), Instant.EPOCH);

  public static SchedulingClass of(ResourcePool pool, JobUrgency urgency, Instant submitted) {
    return new SchedulingClass(pool.name(), pool.share(), urgency, submitted);
  }

  public boolean isAtRisk(Instant now) {
    return urgency.isAtRisk(submitted, now);
  }
}
