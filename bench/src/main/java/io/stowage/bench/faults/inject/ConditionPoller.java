package io.stowage.bench.faults.inject;

import io.stowage.bench.faults.history.TimeSpan;
import java.io.IOException;
import java.time.Duration;

/** Waits for a condition by polling it. */
public final class ConditionPoller {
  private static final Duration SHORTEST_SLEEP = Duration.ofMillis(50);

  public interface Condition {
    boolean holds() throws IOException, InterruptedException;
  }

  private ConditionPoller() {}

  /**
   * Returns whether the condition became true within the limit. It sleeps as long as each poll
   * took, so that polling does not load the machine.
   */
  public static boolean until(Duration limit, Condition condition)
      throws IOException, InterruptedException {
    long deadline = TimeSpan.now() + limit.toMillis();
    while (true) {
      long start = TimeSpan.now();
      if (condition.holds()) {
        return true;
      }
      if (start > deadline) {
        return false;
      }
      Thread.sleep(Math.clamp(TimeSpan.now() - start, SHORTEST_SLEEP.toMillis(), 1000));
    }
  }
}
