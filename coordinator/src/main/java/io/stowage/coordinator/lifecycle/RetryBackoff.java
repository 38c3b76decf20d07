package io.stowage.coordinator.lifecycle;

import io.stowage.coordinator.request.StatementCancellation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Exponential backoff with jitter, a longest pause, and a limit on the total time spent pausing.
 */
final class RetryBackoff {
  private final Duration longest;
  private Duration next;
  private Duration left;

  RetryBackoff(Duration first, Duration longest, Duration patience) {
    this.next = first;
    this.longest = longest;
    this.left = patience;
  }

  /**
   * Pauses, or returns false if the total time is used up. The jitter spreads out jobs that one
   * fault stopped together.
   */
  boolean pauseUnlessExhausted(StatementCancellation cancellation) {
    if (!left.isPositive()) {
      return false;
    }
    Duration pause =
        Duration.ofNanos(ThreadLocalRandom.current().nextLong(next.toNanos() / 2, next.toNanos()));
    cancellation.sleep(pause);
    left = left.minus(pause);
    next = Collections.min(List.of(next.multipliedBy(2), longest));
    return true;
  }
}
