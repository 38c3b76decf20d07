package io.stowage.bench.faults.inject;

import io.stowage.bench.faults.history.Span;
import java.io.IOException;
import java.time.Duration;

/** Polls for something that gives no notice. */
public final class Waiting {
  private static final Duration SHORTEST_NAP = Duration.ofMillis(50);

  public interface Condition {
    boolean holds() throws IOException, InterruptedException;
  }

  private Waiting() {}

  /**
   * Whether it came to hold in time. Sleeps as long as each test took, to leave the machine room.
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
