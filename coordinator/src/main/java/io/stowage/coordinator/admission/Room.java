package io.stowage.coordinator.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CountDownLatch;

/**
 * The second step of admission: shares worker memory among the jobs that the {@link Gate} has
 * started. A light job, which needs no more than an equal share, never waits. Heavy jobs start in
 * order of arrival, each as soon as it fits or no other heavy job is running. So no job starves,
 * and one that is larger than the whole memory runs without other heavy jobs, and spills.
 */
public final class Room {
  private final Deque<Claim> waiting = new ArrayDeque<>();
  private Capacity capacity;
  private long taken;
  private int heavyJobs;

  public Room(Capacity capacity) {
    this.capacity = capacity;
  }

  /** One attempt's part of the memory. */
  public final class Claim implements AutoCloseable {
    private final long bytes;
    private final boolean heavy;
    private final CountDownLatch granted = new CountDownLatch(1);
    private boolean closed;

    private Claim(long footprint) {
      bytes = Math.min(footprint, capacity.memory());
      heavy = footprint > capacity.memory() / capacity.jobs();
    }

    public boolean isGranted() {
      return granted.getCount() == 0;
    }

    public Claim await() throws InterruptedException {
      granted.await();
      return this;
    }

    @Override
    public void close() {
      release(this);
    }
  }

  /** Asks for the memory that {@link MemoryEstimator} expects a job to need. */
  public synchronized Claim claim(long footprint) {
    Claim claim = new Claim(footprint);
    if (claim.heavy) {
      waiting.add(claim);
      grantInTurn();
    } else {
      grant(claim);
    }
    return claim;
  }

  /** Grants the memory at once, even if it does not fit. */
  public synchronized Claim seize(long footprint) {
    Claim claim = new Claim(footprint);
    grant(claim);
    return claim;
  }

  public synchronized void resize(Capacity current) {
    capacity = current;
    grantInTurn();
  }

  private void grantInTurn() {
    while (!waiting.isEmpty()
        && (heavyJobs == 0 || taken + waiting.element().bytes <= capacity.memory())) {
      grant(waiting.remove());
    }
  }

  private void grant(Claim claim) {
    taken += claim.bytes;
    heavyJobs += claim.heavy ? 1 : 0;
    claim.granted.countDown();
  }

  private synchronized void release(Claim claim) {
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
