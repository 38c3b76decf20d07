package io.stowage.coordinator.job;

import io.stowage.coordinator.order.Cancellation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Pauses that double up to a ceiling, and add up to no more than some patience. */
final class Backoff {
  private final Duration longest;
  private Duration next;
  private Duration left;

  Backoff(Duration first, Duration longest, Duration patience) {
    this.next = first;
    this.longest = longest;
    this.left = patience;
  }

  /** Waits, unless patience has run out. Jobs that one fault stopped together come back apart. */
  boolean pause(Cancellation cancellation) {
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
