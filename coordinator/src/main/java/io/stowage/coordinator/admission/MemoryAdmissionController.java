package io.stowage.coordinator.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CountDownLatch;

/**
 * The second step of admission: shares worker memory among the jobs that the {@link AdmissionQueue}
 * has started. A light job, which needs no more than an equal share, never waits. Heavy jobs start
 * in order of arrival, each as soon as it fits or no other heavy job is running. So no job starves,
 * and one that is larger than the whole memory runs without other heavy jobs, and spills.
 */
public final class MemoryAdmissionController {
  private final Deque<MemoryClaim> waiting = new ArrayDeque<>();
  private AdmissionCapacity capacity;
  private long taken;
  private int heavyJobs;

  public MemoryAdmissionController(AdmissionCapacity capacity) {
    this.capacity = capacity;
  }

  /** One attempt's part of the memory. */
  public final class MemoryClaim implements AutoCloseable {
    private final long bytes;
    private final boolean heavy;
    private final CountDownLatch granted = new CountDownLatch(1);
    private boolean closed;

    private MemoryClaim(long memoryEstimate) {
      bytes = Math.min(memoryEstimate, capacity.memory());
      heavy = memoryEstimate > capacity.memory() / capacity.jobs();
    }

    public boolean isGranted() {
      return granted.getCount() == 0;
    }

    /** Says why it is not granted, as the end of "it is waiting for". */
    public String describeWait() {
      synchronized (MemoryAdmissionController.this) {
        return "memory: it claims %,d MB at each worker, running jobs have claimed %,d of %,d MB, and %d large jobs are waiting"
            .formatted(bytes >> 20, taken >> 20, capacity.memory() >> 20, waiting.size());
      }
    }

    public MemoryClaim await() throws InterruptedException {
      granted.await();
      return this;
    }

    @Override
    public void close() {
      release(this);
    }
  }

  /** Asks for the memory that {@link JobMemoryEstimator} expects a job to need. */
  public synchronized MemoryClaim claim(long memoryEstimate) {
    MemoryClaim claim = new MemoryClaim(memoryEstimate);
    if (claim.heavy) {
      waiting.add(claim);
      grantInTurn();
    } else {
      grant(claim);
    }
    return claim;
  }

  /** Grants the memory at once, even if it does not fit. */
  public synchronized MemoryClaim claimWithoutWaiting(long memoryEstimate) {
    MemoryClaim claim = new MemoryClaim(memoryEstimate);
    grant(claim);
    return claim;
  }

  public synchronized void resize(AdmissionCapacity current) {
    capacity = current;
    grantInTurn();
  }

  private void grantInTurn() {
    while (!waiting.isEmpty()
        && (heavyJobs == 0 || taken + waiting.element().bytes <= capacity.memory())) {
      grant(waiting.remove());
    }
  }

  private void grant(MemoryClaim claim) {
    taken += claim.bytes;
    heavyJobs += claim.heavy ? 1 : 0;
    claim.granted.countDown();
  }

  private synchronized void release(MemoryClaim claim) {
    if (!claim.isGranted()) {
      waiting.remove(claim);
    } else if (!claim.closed) {
      taken -= claim.bytes;
      heavyJobs -= claim.heavy ? 1 : 0;
    }
    claim.closed = true;
    grantInTurn();
  }
}
