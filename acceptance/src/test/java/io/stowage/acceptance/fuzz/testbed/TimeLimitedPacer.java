package io.stowage.acceptance.fuzz.testbed;

import io.stowage.coordinator.dispatch.DispatchClock;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;

/** The real clock with a time limit, so that a job that hangs fails and reports its seed. */
final class TimeLimitedPacer implements DispatchClock {
  private static final Duration LIMIT = Duration.ofMinutes(3);

  private final long start = nanos();

  @Override
  public long nanos() {
    return REAL.nanos();
  }

  @Override
  public <T> Optional<T> await(BlockingQueue<T> events, Duration patience)
      throws InterruptedException {
    if (nanos() - start > LIMIT.toNanos()) {
      throw new AssertionError("the job is still running after " + LIMIT);
    }
    return REAL.await(events, patience);
  }
}
