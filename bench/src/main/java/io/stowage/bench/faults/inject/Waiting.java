package io.stowage.bench.faults.inject;

import io.stowage.bench.faults.history.Span;
import java.io.IOException;
import java.time.Duration;

/** Waits for a condition by polling it. */
public final class Waiting {
  private static final Duration SHORTEST_NAP = Duration.ofMillis(50);

  public interface Condition {
    boolean holds() throws IOException, InterruptedException;
  }

  private Waiting() {}

  /**
   * Returns whether the condition became true within the limit. It sleeps as long as each poll
   * took, so that polling does not load the machine.
   */
  public static boolean until(Duration limit, Condition condition)
      throws IOException, InterruptedException {
    long deadline = Span.now() + limit.toMillis();
    while (true) {
      long start = Span.now();
      if (condition.holds()) {
        return true;
      }
      if (start > deadline) {
        return false;
      }
      Thread.sleep(Math.clamp(Span.now() - start, SHORTEST_NAP.toMillis(), 1000));
    }
  }
}
