package io.stowage.catalog.request;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Limits the bytes of the requests that are under way, since a member holds each many times over. A
 * member has one, and so has each client, because what waits in a member takes its heap too.
 */
public final class LargeRequestGate {
  /** Most requests are smaller, and never wait. */
  private static final int FREE_BYTES = 32 << 10;

  private static final int ROOM_BYTES = 6 << 20;

  private final Semaphore room;

  /** So the largest requests go one at a time, and leave room for ordinary commits. */
  private final int mostChargedBytes;

  public LargeRequestGate() {
    this(ROOM_BYTES);
  }

  public LargeRequestGate(int roomBytes) {
    room = new Semaphore(roomBytes);
    mostChargedBytes = roomBytes / 3 * 2;
  }

  /**
   * Does the work of a request once there is room. Empty if there was none in time. The time starts
   * again for as long as the requests that have the room {@code progress}.
   */
  public <T> Optional<T> pass(
      int bytes, Duration patience, BooleanSupplier progress, Supplier<T> work) {
    while (!enter(bytes, patience)) {
      if (Thread.currentThread().isInterrupted() || !progress.getAsBoolean()) {
        return Optional.empty();
      }
    }
    try {
      return Optional.of(work.get());
    } finally {
      leave(bytes);
    }
  }

  /** Takes room until {@link #leave} is called. False if there was none in time. */
  public boolean enter(int bytes, Duration patience) {
    try {
      return bytes <= FREE_BYTES
          || room.tryAcquire(charged(bytes), patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  public void leave(int bytes) {
    room.release(charged(bytes));
  }

  public static boolean isLarge(int bytes) {
    return bytes > FREE_BYTES;
  }

  /** The room that a request of this size takes. */
  public int charged(int bytes) {
    return bytes <= FREE_BYTES ? 0 : Math.min(bytes, mostChargedBytes);
  }
}
