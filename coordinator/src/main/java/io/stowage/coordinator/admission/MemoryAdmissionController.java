package io.stowage.coordinator.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;

/**
 * The second step of admission: shares worker memory among the jobs that the {@link AdmissionQueue}
 * has started. A light job, which needs no more than an equal share, never waits. Heavy jobs start
 * in order of arrival, each as soon as it fits or no other heavy job is running. So no job starves,
 * and one that is larger than the whole memory runs without other heavy jobs, and spills.
 *
 * <p>A user who has a heavy job running lets those go first who have none. Otherwise that user's
 * next job could keep them from memory that is free, for as long as the first one runs. And since a
 * heavy job may run for hours, such a user waits for only a while: the workers bound their memory
 * themselves, by spilling and by running tasks later.
 */
public final class MemoryAdmissionController {
  /** For each running heavy job, how long after the latest one's start the next may overcommit. */
  private static final long PATIENCE_NANOS = 5_000_000_000L;

  private final Deque<MemoryClaim> waiting = new ArrayDeque<>();

  /** Has each user once for each of their running heavy jobs. */
  private final List<String> heavyUsers = new ArrayList<>();

  private final LongSupplier nanoClock;
  private AdmissionCapacity capacity;
  private long latestHeavyGrant;
  private long taken;

  public MemoryAdmissionController(AdmissionCapacity capacity, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.capacity = capacity;
  }

  /** One attempt's part of the memory. */
  public final class MemoryClaim implements AutoCloseable {
    private final String user;
    private final long bytes;
    private final boolean heavy;
    private final CountDownLatch granted = new CountDownLatch(1);
    private boolean closed;

    private MemoryClaim(String user, long memoryEstimate) {
      this.user = user;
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
  public synchronized MemoryClaim claim(String user, long memoryEstimate) {
    MemoryClaim claim = new MemoryClaim(user, memoryEstimate);
    if (claim.heavy) {
      waiting.add(claim);
      grantInTurn();
    } else {
      grant(claim);
    }
    return claim;
  }

  /** Grants the memory at once, even if it does not fit. */
  public synchronized MemoryClaim claimWithoutWaiting(String user, long memoryEstimate) {
    MemoryClaim claim = new MemoryClaim(user, memoryEstimate);
    grant(claim);
    return claim;
  }

  public synchronized void resize(AdmissionCapacity current) {
    capacity = current;
    grantInTurn();
  }

  private void grantInTurn() {
    while (!waiting.isEmpty()) {
      MemoryClaim next =
          waiting.stream()
              .filter(claim -> !heavyUsers.contains(claim.user))
              .findFirst()
              .orElse(waiting.element());
      if (!heavyUsers.isEmpty() && taken + next.bytes > capacity.memory() && !mayOvercommit(next)) {
        return;
      }
      waiting.remove(next);
      grant(next);
    }
  }

  private boolean mayOvercommit(MemoryClaim claim) {
    return !heavyUsers.contains(claim.user)
        && nanoClock.getAsLong() - latestHeavyGrant >= PATIENCE_NANOS * heavyUsers.size();
  }

  private void grant(MemoryClaim claim) {
    taken += claim.bytes;
    if (claim.heavy) {
      heavyUsers.add(claim.user);
      latestHeavyGrant = nanoClock.getAsLong();
    }
    claim.granted.countDown();
  }

  private synchronized void release(MemoryClaim claim) {
    if (!claim.isGranted()) {
      waiting.remove(claim);
    } else if (!claim.closed) {
      taken -= claim.bytes;
      if (claim.heavy) {
        heavyUsers.remove(claim.user);
      }
    }
    claim.closed = true;
    grantInTurn();
  }
}
