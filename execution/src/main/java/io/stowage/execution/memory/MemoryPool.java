package io.stowage.execution.memory;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that all operators of a worker share.
 *
 * <p>One rule divides it: a reservation may grow to twice the memory that it leaves free. For
 * example, in a pool of 900 MB a single sort can take 600 MB, and a join that starts later can
 * still take 200 of the remaining 300. Eight reservations that grow together get two seventeenths
 * each. No operator ever waits for memory, so there are no deadlocks: one that is refused spills.
 */
public final class MemoryPool {
  private static final int TIMES_FREE = 2;
  private static final int MINIMUMS_PER_POOL = 64;
  private static final long LARGEST_MINIMUM = 4 << 20;

  private final long capacity;
  private final AtomicLong used;
  private final MemoryPool whole;
  private final AtomicLong usedHere = new AtomicLong();
  private final AtomicLong peak = new AtomicLong();
  private volatile Runnable growthListener = () -> {};

  public MemoryPool(long capacity) {
    this.capacity = capacity;
    this.used = new AtomicLong();
    this.whole = this;
  }

  private MemoryPool(MemoryPool whole) {
    this.capacity = whole.capacity;
    this.used = whole.used;
    this.whole = whole;
  }

  /** The same pool, with a {@link #peak} that counts only what is reserved through this view. */
  public MemoryPool view() {
    return new MemoryPool(whole);
  }

  /** Sets what runs whenever the use has grown, on the thread that reserved. It must not wait. */
  public void onGrowth(Runnable listener) {
    whole.growthListener = listener;
  }

  public long capacity() {
    return capacity;
  }

  /** What every reservation is granted, even by a full pool, so that it can make progress. */
  public long minimum() {
    return Math.min(capacity / MINIMUMS_PER_POOL, LARGEST_MINIMUM);
  }

  public long used() {
    return used.get();
  }

  /** What is reserved through this view. */
  public long usedHere() {
    return equals(whole) ? used() : usedHere.get();
  }

  /** The most that was ever in use. */
  public long peak() {
    return peak.get();
  }

  /** The size to which a reservation that holds {@code held} bytes could grow now. */
  public long allowance(long held) {
    return allowance(held, used.get());
  }

  boolean tryGrow(long held, long more) {
    while (true) {
      long before = used.get();
      if (held + more > allowance(held, before)) {
        return false;
      }
      if (used.compareAndSet(before, before + more)) {
        noteChange(more, before + more);
        return true;
      }
    }
  }

  void add(long bytes) {
    noteChange(bytes, used.addAndGet(bytes));
  }

  private void noteChange(long bytes, long total) {
    whole.peak.accumulateAndGet(total, Math::max);
    if (bytes > 0) {
      whole.growthListener.run();
    }
    if (!equals(whole)) {
      peak.accumulateAndGet(usedHere.addAndGet(bytes), Math::max);
    }
  }

  private long allowance(long held, long inUse) {
    long available = capacity - inUse + held;
    return Math.max(minimum(), available / (TIMES_FREE + 1) * TIMES_FREE);
  }
}
