package io.stowage.catalog.request;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Limits the bytes of the requests that are under way, since a member holds each many times over. A
 * member has one, and so has each client, because what waits in a member takes its heap too.
 */
public final class LargeRequestGate {
  /** Most requests are smaller, and never wait. */
  private static final int FREE_BYTES = 32 << 10;

  private static final int ROOM_BYTES = 6 << 20;

  /** So the largest requests go one at a time, and leave room for ordinary commits. */
  private static final int MOST_CHARGED_BYTES = 4 << 20;

  private final Semaphore room = new Semaphore(ROOM_BYTES);

  /** Does the work of a request once there is room. Empty if there was none in time. */
  public <T> Optional<T> pass(int bytes, Duration patience, Supplier<T> work) {
    if (bytes <= FREE_BYTES) {
      return Optional.of(work.get());
    }
    int charged = Math.min(bytes, MOST_CHARGED_BYTES);
    try {
      if (!room.tryAcquire(charged, patience.toMillis(), TimeUnit.MILLISECONDS)) {
        return Optional.empty();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
    try {
      return Optional.of(work.get());
    } finally {
      room.release(charged);
    }
  }
}
