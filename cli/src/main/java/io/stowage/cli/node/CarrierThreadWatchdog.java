package io.stowage.cli.node;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Adds carrier threads while virtual threads do not get to run. A node has one carrier for each
 * core, and answers no call once all of them are blocked.
 *
 * <p>A disk that hangs can block them, and so can the JVM. Say that a thread is loading a class and
 * waits for a lock, which is to pass to a virtual thread first. That one needs a carrier. But each
 * carrier is kept by a virtual thread that waits for the class, so none of them ever goes on.
 *
 * <p>While it helps, the watchdog must itself neither load a class nor write to the log.
 */
final class CarrierThreadWatchdog {
  /** It counts rounds and not time, so that a pause of the whole process proves nothing. */
  private static final int ROUNDS = 3;

  private static final long ROUND_NANOS = Duration.ofSeconds(1).toNanos();

  /** The scheduler's own limit. */
  private static final int MOST_CARRIERS = 256;

  private static final int MOST_NUDGES = 4096;
  private static final Runnable NOTHING = Thread::onSpinWait;

  private final VirtualThreadSchedulerMXBean scheduler =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private final int usualCarriers = scheduler.getParallelism();

  private CarrierThreadWatchdog() {}

  /** Watches until the process ends. */
  static void start() {
    var watchdog = new CarrierThreadWatchdog();
    // This loads all that it will need.
    watchdog.setCarriers(watchdog.usualCarriers, Thread.startVirtualThread(NOTHING));
    Thread.ofPlatform().name("carrier-watchdog").daemon().start(watchdog::watch);
  }

  private void watch() {
    while (true) {
      try {
        probeOnce();
      } catch (OutOfMemoryError _) {
        // A worker outlives a heap that is full for a moment, unless that ends one of its threads.
        LockSupport.parkNanos(ROUND_NANOS);
      }
    }
  }

  private void probeOnce() {
    Thread probe = Thread.startVirtualThread(NOTHING);
    LockSupport.parkNanos(ROUND_NANOS);
    for (int rounds = 1; probe.isAlive(); rounds++) {
      if (rounds % ROUNDS == 0) {
        setCarriers(2 * scheduler.getParallelism(), probe);
      }
      LockSupport.parkNanos(ROUND_NANOS);
    }
    // Carriers that are still blocked stay replaced.
    int needed = usualCarriers + scheduler.getMountedVirtualThreadCount();
    if (needed < scheduler.getParallelism()) {
      scheduler.setParallelism(needed);
    }
  }

  /** The scheduler starts a carrier only when one of its queues was empty, or has become full. */
  private void setCarriers(int count, Thread probe) {
    int before = scheduler.getPoolSize();
    scheduler.setParallelism(Math.max(usualCarriers, Math.min(count, MOST_CARRIERS)));
    int nudges = before < scheduler.getParallelism() ? MOST_NUDGES : 0;
    for (; nudges > 0 && probe.isAlive() && scheduler.getPoolSize() <= before; nudges--) {
      Thread.startVirtualThread(NOTHING);
    }
  }
}
