package io.stowage.worker.scheduler;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Tells from outside whether a thread computes or waits, so that no read, write or lock has to
 * announce itself. For one thread at a time.
 */
final class ThreadActivity {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Thread thread;
  private final BooleanSupplier awaitsProcessor;
  private long sampledAt = System.nanoTime();
  private long cpuNanos = -1;
  private long cpuNanosAtStallCheck = -1;

  /** Runs work on this thread, and tells the account what processor time it took. */
  static <T> T charging(LongConsumer account, Supplier<T> work) {
    long before = THREADS.getCurrentThreadCpuTime();
    try {
      return work.get();
    } finally {
      account.accept(THREADS.getCurrentThreadCpuTime() - before);
    }
  }

  ThreadActivity(Thread thread, BooleanSupplier awaitsProcessor) {
    this.awaitsProcessor = awaitsProcessor;
    this.thread = thread;
  }

  /**
   * Whether the thread has computed for under half of the time since the previous call, and is now
   * in a system call or at a lock. The second condition leaves out threads that only lost time to
   * the garbage collector, or to other threads, even if that was within a system call.
   */
  boolean isBlocked(long now) {
    if (thread.isVirtual()) {
      return thread.getState() != Thread.State.RUNNABLE;
    }
    long before = cpuNanos;
    long elapsed = now - sampledAt;
    cpuNanos = THREADS.getThreadCpuTime(thread.threadId());
    sampledAt = now;
    if (before < 0 || cpuNanos - before >= elapsed / 2) {
      return false;
    }
    ThreadInfo info = THREADS.getThreadInfo(thread.threadId());
    return info != null
        && (info.isInNative() || info.getThreadState() != Thread.State.RUNNABLE)
        && !awaitsProcessor.getAsBoolean();
  }

  /**
   * Whether the thread has not computed at all since the previous call, as when its disk hangs, and
   * not just for lack of a processor.
   */
  boolean hasStalled() {
    long before = cpuNanosAtStallCheck;
    cpuNanosAtStallCheck = THREADS.getThreadCpuTime(thread.threadId());
    return before >= 0 && cpuNanosAtStallCheck == before && !awaitsProcessor.getAsBoolean();
  }
}
