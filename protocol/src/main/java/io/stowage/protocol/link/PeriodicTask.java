package io.stowage.protocol.link;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.FailureUnwrapper;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Repeats a step on a thread of its own until closed. A step that fails is tried again. */
public final class PeriodicTask implements AutoCloseable {
  private static final Duration AFTER_FAILURE = Duration.ofMillis(500);

  private final String name;
  private final Supplier<Duration> step;
  private final Semaphore alarm = new Semaphore(0);
  private volatile boolean closed;

  /** Each step returns the pause that should follow it. */
  public PeriodicTask(String name, Supplier<Duration> step) {
    this.name = name;
    this.step = step;
  }

  public void start() {
    start(Thread.ofVirtual());
  }

  public void start(Thread.Builder thread) {
    thread.name(name).start(this::repeat);
  }

  /** Ends the current pause early, or the next one if a step is running. */
  public void wake() {
    alarm.release();
  }

  /** Runs the steps. Of consecutive failures with the same SQL state, only the first is logged. */
  private void repeat() {
    SqlState failing = null;
    while (!closed) {
      Duration pause = AFTER_FAILURE;
      try {
        pause = step.get();
        failing = null;
      } catch (RuntimeException | OutOfMemoryError e) {
        StowageException failure = FailureUnwrapper.unwrap(e);
        if (failure.state() != failing && !closed) {
          System.getLogger(PeriodicTask.class.getName())
              .log(System.Logger.Level.WARNING, name + " is held up: " + failure.getMessage());
        }
        failing = failure.state();
      }
      try {
        if (alarm.tryAcquire(pause.toNanos(), TimeUnit.NANOSECONDS)) {
          alarm.drainPermits();
        }
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  /** Stops repeating. A step that is running is allowed to finish. */
  @Override
  public void close() {
    closed = true;
    wake();
  }
}
