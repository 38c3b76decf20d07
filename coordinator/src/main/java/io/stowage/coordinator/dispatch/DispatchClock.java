package io.stowage.coordinator.dispatch;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/** The clock and the waiting that dispatch depends on. Simulations replace it. */
public interface DispatchClock {
  DispatchClock REAL =
      new DispatchClock() {
        @Override
        public long nanos() {
          return System.nanoTime();
        }

        @Override
        public <T> Optional<T> await(BlockingQueue<T> events, Duration patience)
            throws InterruptedException {
          return Optional.ofNullable(events.poll(patience.toNanos(), TimeUnit.NANOSECONDS));
        }
      };

  long nanos();

  /** The next event, or empty if none arrives in time. */
  <T> Optional<T> await(BlockingQueue<T> events, Duration patience) throws InterruptedException;
}
