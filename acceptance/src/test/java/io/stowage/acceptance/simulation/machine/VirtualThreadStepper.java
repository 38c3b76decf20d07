package io.stowage.acceptance.simulation.machine;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of virtual threads, which the JDK hands to a scheduler. A step ends when its
 * thread waits for the simulation. A thread that merely blocked on a monitor held by one of the
 * JVM's own threads continues in the same step, so that runs stay deterministic.
 */
final class VirtualThreadStepper {
  private static final long MONITOR_SECONDS = 30;
  private static final BlockingQueue<Runnable> UNBLOCKED = new ArrayBlockingQueue<>(1);
  private static volatile @Nullable Runnable current;

  /** A step is a lambda that has captured nothing but its thread. */
  private static final ClassValue<Field> THREAD =
      new ClassValue<>() {
        @Override
        protected Field computeValue(Class<?> step) {
          Field thread = step.getDeclaredFields()[0];
          thread.setAccessible(true);
          return thread;
        }
      };

  private VirtualThreadStepper() {}

  /** The JDK keeps this constructor for its own tests. */
  static Thread.Builder scheduledBy(Executor scheduler) {
    try {
      var builder = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      builder.setAccessible(true);
      return builder.newInstance(scheduler);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK does not let virtual threads have a scheduler", e);
    }
  }

  static void take(Runnable step) {
    Thread thread = threadOf(step);
    current = step;
    step.run();
    while (thread.getState() == Thread.State.BLOCKED
        || thread.getState() == Thread.State.RUNNABLE) {
      awaitMonitor(thread).run();
    }
    current = null;
  }

  /** Whether this is the rest of the step being taken, which then needs no scheduling. */
  static boolean continues(Runnable step) {
    return step.equals(current) && UNBLOCKED.add(step);
  }

  private static Runnable awaitMonitor(Thread thread) {
    try {
      Runnable rest = UNBLOCKED.poll(MONITOR_SECONDS, TimeUnit.SECONDS);
      if (rest == null) {
        throw new AssertionError(
            "a thread waits inside a monitor that this one wants: "
                + Arrays.toString(thread.getStackTrace()));
      }
      return rest;
    } catch (InterruptedException e) {
      throw new AssertionError("the simulation was interrupted", e);
    }
  }

  private static Thread threadOf(Runnable step) {
    try {
      return (Thread) THREAD.get(step.getClass()).get(step);
    } catch (IllegalAccessException e) {
      throw new LinkageError("this JDK does not show which thread a step belongs to", e);
    }
  }
}
