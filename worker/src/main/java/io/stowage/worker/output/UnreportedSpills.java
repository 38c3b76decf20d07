package io.stowage.worker.output;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The bytes that an attempt's task outputs and inputs have written to this worker's disks, until a
 * task reports them.
 */
public final class UnreportedSpills {
  private final AtomicLong bytes = new AtomicLong();

  public void add(long more) {
    bytes.addAndGet(more);
  }

  public long take() {
    return bytes.getAndSet(0);
  }
}
