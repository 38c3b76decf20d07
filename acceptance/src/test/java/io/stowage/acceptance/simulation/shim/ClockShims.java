package io.stowage.acceptance.simulation.shim;

import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Shims for clocks, timers and waits with a timeout, all in simulated time. */
public final class ClockShims {
  private ClockShims() {}

  public static long nanoTime() {
    return SimulationEventLoop.current().nanos();
  }

  public static long currentTimeMillis() {
    return now().toEpochMilli();
  }

  public static Instant now() {
    return SimulationEventLoop.current().instant();
  }

  public static InstantSource system() {
    return ClockShims::now;
  }

  public static void sleep(long millis) throws InterruptedException {
    sleep(Duration.ofMillis(millis));
  }

  public static void sleep(Duration time) throws InterruptedException {
    tryAcquire(new Semaphore(0), time.toNanos(), TimeUnit.NANOSECONDS);
  }

  public static boolean tryAcquire(Semaphore semaphore, long time, TimeUnit unit)
      throws InterruptedException {
    return within(time, unit, semaphore::acquire);
  }

  public static boolean tryLock(ReentrantLock lock, long time, TimeUnit unit)
      throws InterruptedException {
    return within(time, unit, lock::lockInterruptibly);
  }

  public static <T> @Nullable T poll(BlockingQueue<T> queue, long time, TimeUnit unit)
      throws InterruptedException {
    List<T> taken = new ArrayList<>();
    return within(time, unit, () -> taken.add(queue.take())) ? taken.getFirst() : null;
  }

  public static <T> T get(CompletableFuture<T> future, long time, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    CountDownLatch done = new CountDownLatch(1);
    var _ = future.whenComplete((_, _) -> done.countDown());
    if (!future.isDone() && !within(time, unit, done::await)) {
      throw new TimeoutException();
    }
    return future.get();
  }

  public static <T> CompletableFuture<T> completeOnTimeout(
      CompletableFuture<T> future, T value, long time, TimeUnit unit) {
    return unlessDone(future, time, unit, () -> future.complete(value));
  }

  public static <T> CompletableFuture<T> orTimeout(
      CompletableFuture<T> future, long time, TimeUnit unit) {
    return unlessDone(
        future, time, unit, () -> future.completeExceptionally(new TimeoutException()));
  }

  /**
   * Returns null, because no caller keeps the result, and a simulated process only stops by
   * crashing.
   */
  public static @Nullable ScheduledFuture<?> scheduleWithFixedDelay(
      ScheduledExecutorService timer, Runnable task, long first, long period, TimeUnit unit) {
    SimulatedProcess process = SimulationEventLoop.current().running();
    process.after(
        Duration.ofNanos(unit.toNanos(first)),
        () ->
            process.start(
                () -> {
                  task.run();
                  var _ = scheduleWithFixedDelay(timer, task, period, period, unit);
                }));
    return null;
  }

  private static <T> CompletableFuture<T> unlessDone(
      CompletableFuture<T> future, long time, TimeUnit unit, Runnable expiry) {
    SimulatedProcess process = SimulationEventLoop.current().running();
    process.after(
        Duration.ofNanos(unit.toNanos(time)),
        () -> {
          if (!future.isDone()) {
            process.start(expiry);
          }
        });
    return future;
  }

  private interface Wait {
    void forEver() throws InterruptedException;
  }

  /** Interrupts a wait when its timeout has passed, and returns whether it ended before that. */
  private static boolean within(long time, TimeUnit unit, Wait wait) throws InterruptedException {
    Alarm alarm = new Alarm();
    SimulationEventLoop.current()
        .running()
        .after(Duration.ofNanos(unit.toNanos(time)), alarm::ring);
    try {
      wait.forEver();
      return true;
    } catch (InterruptedException e) {
      if (alarm.rang) {
        return false;
      }
      throw e;
    } finally {
      alarm.switchOff();
    }
  }

  private static final class Alarm {
    private final Thread sleeper = Thread.currentThread();
    private boolean off;
    private boolean rang;

    void ring() {
      if (!off && !sleeper.isInterrupted()) {
        rang = true;
        sleeper.interrupt();
      }
    }

    void switchOff() {
      off = true;
      if (rang) {
        var _ = Thread.interrupted();
      }
    }
  }

  /** Only for callers that poll, since nothing can end this wait early. */
  public static void parkNanos(long nanos) throws InterruptedException {
    sleep(Duration.ofNanos(nanos));
  }
}
