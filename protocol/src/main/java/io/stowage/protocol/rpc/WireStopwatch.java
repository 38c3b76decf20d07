package io.stowage.protocol.rpc;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Times the part of one call that was spent on the network. That runs from when an I/O thread takes
 * the request until it has read the answer, less the time for which the server says it held the
 * call. So queues, coding and syncs do not count at either end.
 *
 * <p>Neither end can see for how long bytes lay in its socket while its I/O thread was busy, or had
 * no core. Each takes that to be as long as the thread took to pick up its own message.
 */
public final class WireStopwatch {
  private static final ScopedValue<WireStopwatch> CURRENT = ScopedValue.newInstance();

  private long startedAt;
  private long offWireNanos;
  private volatile OptionalLong nanos = OptionalLong.empty();

  /** Times the call that {@code start} sends from this thread. */
  public <T> T time(Supplier<T> start) {
    return ScopedValue.where(CURRENT, this).call(start::get);
  }

  /** Empty until the call has been answered, and if it used no socket or had to be sent again. */
  public OptionalLong nanos() {
    return nanos;
  }

  static Optional<WireStopwatch> ofThisThread() {
    return CURRENT.isBound() ? Optional.of(CURRENT.get()) : Optional.empty();
  }

  /** The I/O thread has taken the request, which was handed to it at that time. */
  void start(long handedOverAt) {
    startedAt = System.nanoTime();
    offWireNanos = startedAt - handedOverAt;
  }

  void discount(long heldNanos) {
    offWireNanos += heldNanos;
  }

  void stop() {
    nanos = OptionalLong.of(Math.max(0, System.nanoTime() - startedAt - offWireNanos));
  }
}
