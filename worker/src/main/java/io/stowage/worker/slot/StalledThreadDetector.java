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

  /** How many watched threads have used no processor time since the previous call. */
  public int countStalled() {
    int stalled = 0;
    for (Thread thread : List.copyOf(cpuNanos.keySet())) {
      long now = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      if (now >= 0 && Objects.equals(cpuNanos.replace(thread, now), now)) {
        stalled++;
      }
    }
    return stalled;
  }
}
