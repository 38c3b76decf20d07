package io.stowage.model.scheduling;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** The priority and the deadline that a session gives to its jobs. */
public record JobUrgency(JobPriority priority, Optional<Instant> deadline) {
  public static final JobUrgency NORMAL = new JobUrgency(JobPriority.NORMAL, Optional.empty());

  private static final Duration ALWAYS_AT_RISK = Duration.ofMinutes(1);
  private static final int PARTS_OF_TIME_ALLOWED = 5;

  /**
   * Whether a job might miss its deadline. Estimates of running times are too poor to tell. So it
   * is at risk once it has used a fifth of the time that it was allowed, or has under a minute
   * left. After its deadline it is an ordinary job again.
   */
  public boolean isAtRisk(Instant submitted, Instant now) {
    if (deadline.filter(now::isBefore).isEmpty()) {
      return false;
    }
    Duration left = Duration.between(now, deadline.get());
    Duration used = Duration.between(submitted, now);
    return left.compareTo(ALWAYS_AT_RISK) < 0
        || left.compareTo(used.multipliedBy(PARTS_OF_TIME_ALLOWED - 1)) < 0;
  }
}
