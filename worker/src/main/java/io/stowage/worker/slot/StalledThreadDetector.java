package io.stowage.worker.slot;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Tells the threads that compute from those that are blocked, as by a disk that hangs. Safe for
 * many threads.
 */
public final class StalledThreadDetector {
  /** The processor time of each watched thread when it was last looked at. */
  private final Map<Thread, Long> cpuNanos = new ConcurrentHashMap<>();

  /** Watches the current thread while it does some work. */
  public <T> T watching(Supplier<T> work) {
    cpuNanos.put(Thread.currentThread(), Long.MIN_VALUE);
    try {
      return work.get();
    } finally {
      cpuNanos.remove(Thread.currentThread());
    }
  }

  /**
   * How many threads are watched, if none has used processor time since the previous call, and
   * otherwise zero. While one computes, the others may just be waiting for a table that they share.
   */
  public int countStalled() {
    List<Thread> threads = List.copyOf(cpuNanos.keySet());
    int stalled = 0;
    for (Thread thread : threads) {
      long now = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      if (now >= 0 && Objects.equals(cpuNanos.replace(thread, now), now)) {
        stalled++;
      }
    }
    return stalled == threads.size() ? stalled : 0;
  }
}
