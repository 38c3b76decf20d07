package io.stowage.coordinator.lifecycle;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.LongSupplier;

/**
 * The nanoseconds of processor time that one thread has used. Asking the system is slow, so a
 * reading is good for a millisecond.
 */
final class ThreadProcessorTime implements LongSupplier {
  private static final long READING_LIFE_NANOS = 1_000_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private long reading = THREADS.getCurrentThreadCpuTime();
  private long readAt = System.nanoTime();

  @Override
  public long getAsLong() {
    long now = System.nanoTime();
    if (now - readAt > READING_LIFE_NANOS) {
      reading = THREADS.getCurrentThreadCpuTime();
      readAt = now;
    }
    return reading;
  }
}
