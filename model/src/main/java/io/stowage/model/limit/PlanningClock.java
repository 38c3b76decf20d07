package io.stowage.model.limit;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Limits the time in which one statement is bound and optimized. Planning counts its steps, which
 * decides every ordinary plan. But a step costs more with every column and key, so this clock
 * stands behind the counts. After half the time the optimizer {@linkplain #isRunningOut takes the
 * first plan that it finds}, and at the end the next {@linkplain
 * RowSizeAndCancellationGuard#checkCancelled check for a cancellation} throws.
 *
 * <p>It reads the processor time of the planning thread, so neither a busy machine nor a slow
 * catalog uses it up. A thread without a clock plans by the counts alone.
 */
public final class PlanningClock {
  private static final ScopedValue<Optional<PlanningClock>> CURRENT = ScopedValue.newInstance();

  private final Thread thread = Thread.currentThread();
  private final LongSupplier processorNanos;
  private final Duration limit;
  private long spent;
  private long lastReading;
  private boolean running;

  /** For the current thread, whose processor time {@code processorNanos} gives. */
  public PlanningClock(LongSupplier processorNanos, Duration limit) {
    this.processorNanos = processorNanos;
    this.limit = limit;
  }

  /** Does some work, all of whose {@link #timed} parts share this clock. */
  public <T> T apply(Supplier<T> work) {
    return ScopedValue.where(CURRENT, Optional.of(this)).call(work::get);
  }

  /** Does a part of planning, with the clock running. */
  public static <T> T timed(Supplier<T> work) {
    return current().map(clock -> clock.guarded(work)).orElse(work).get();
  }

  /** Does work that has limits of its own, such as listing files, with no clock. */
  public static <T> T untimed(Supplier<T> work) {
    Supplier<T> unclocked =
        () -> ScopedValue.where(CURRENT, Optional.<PlanningClock>empty()).call(work::get);
    return current().map(clock -> clock.inState(false, unclocked)).orElse(work).get();
  }

  /** Whether there is time only to finish a plan, and none to improve it. */
  public static boolean isRunningOut() {
    return current().filter(clock -> clock.read() > clock.limit.toNanos() / 2).isPresent();
  }

  private static Optional<PlanningClock> current() {
    return CURRENT.orElse(Optional.empty());
  }

  private <T> Supplier<T> guarded(Supplier<T> work) {
    RowSizeAndCancellationGuard outer = RowSizeAndCancellationGuard.current();
    Runnable check =
        () -> {
          outer.cancellationCheck().run();
          requireTime();
        };
    return inState(
        true, () -> new RowSizeAndCancellationGuard(outer.rowBytes(), check).apply(work));
  }

  private <T> Supplier<T> inState(boolean runs, Supplier<T> work) {
    return () -> {
      boolean ran = running;
      setRunning(runs);
      try {
        return work.get();
      } finally {
        setRunning(ran);
      }
    };
  }

  private void setRunning(boolean runs) {
    spent = read();
    lastReading = processorNanos.getAsLong();
    running = runs;
  }

  private long read() {
    return running ? spent + processorNanos.getAsLong() - lastReading : spent;
  }

  /** Untimed work may hand its guard to other threads. */
  private void requireTime() {
    if (Thread.currentThread().equals(thread) && running && read() > limit.toNanos()) {
      throw new StowageException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the statement is too large to plan in %d s; split it into several jobs"
              .formatted(limit.toSeconds()));
    }
  }
}
