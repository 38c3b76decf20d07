package io.stowage.coordinator.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;

/**
 * The second step of admission: shares worker memory among the jobs that the {@link AdmissionQueue}
 * has started. A light job, which needs no more than an equal share, never waits. A heavy job
 * starts as soon as it fits, if each earlier one that waits would still fit beside those that have
 * passed it. So none starves. A job claims at most three quarters of the workers that it can use,
 * and spills the rest: two that are too large for the cluster take turns, and smaller ones run
 * beside them.
 *
 * <p>A user who has a heavy job running lets those go first who have none. Otherwise that user's
 * next job could keep them from memory that is free, for as long as the first one runs. And since a
 * heavy job may run for hours, such a user waits for only a while: the workers bound their memory
 * themselves, by spilling and by running tasks later.
 */
public final class MemoryAdmissionController {
  /** For each running heavy job, how long after the latest one's start the next may overcommit. */
  private static final long PATIENCE_NANOS = 5_000_000_000L;

  private static final double LARGEST_CLAIM = 0.75;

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

    /** The later claims that were granted while this one waited, and are still held. */
    private final List<MemoryClaim> passedBy = new ArrayList<>();

    private MemoryClaim(String user, JobDemand demand) {
      this.user = user;
      bytes =
          Math.min(
              demand.memoryBytes(), (long) (LARGEST_CLAIM * demand.reach() * capacity.memory()));
      heavy = bytes > capacity.memory() / capacity.jobs();
    }

    private long room() {
      return capacity.memory() - bytes - passedBy.stream().mapToLong(later -> later.bytes).sum();
    }

    public boolean isGranted() {
      return granted.getCount() == 0;
    }

    /** Says why it is not granted, as the end of "it is waiting for". */
    public String describeWait() {
      synchronized (MemoryAdmissionController.this) {
        return "memory: it claims %,d MB of the mean worker, running jobs have claimed %,d of %,d MB, and %d large jobs are waiting"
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
  public synchronized MemoryClaim claim(String user, JobDemand demand) {
    MemoryClaim claim = new MemoryClaim(user, demand);
    if (claim.heavy) {
      waiting.add(claim);
      grantInTurn();
    } else {
      grant(claim);
    }
    return claim;
  }

  /** Grants the memory at once, even if it does not fit. */
  public synchronized MemoryClaim claimWithoutWaiting(String user, JobDemand demand) {
    MemoryClaim claim = new MemoryClaim(user, demand);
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
        break;
      }
      grantWaiting(next);
    }
    long room = Long.MAX_VALUE;
    for (MemoryClaim claim : List.copyOf(waiting)) {
      if (claim.bytes <= Math.min(room, capacity.memory() - taken)) {
        grantWaiting(claim);
        room -= claim.bytes;
      } else {
        room = Math.min(room, claim.room());
      }
    }
  }

  private void grantWaiting(MemoryClaim claim) {
    waiting.stream()
        .takeWhile(earlier -> !earlier.equals(claim))
        .forEach(earlier -> earlier.passedBy.add(claim));
    waiting.remove(claim);
    claim.passedBy.clear();
    grant(claim);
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
        waiting.forEach(earlier -> earlier.passedBy.remove(claim));
      }
    }
    claim.closed = true;
    grantInTurn();
  }
}
