package io.stowage.worker.scheduler;

import java.time.Duration;

/** The recent average of a quantity that changes in steps. Not safe for several threads. */
public final class DecayingAverage {
  private final double memoryNanos;
  private double average;
  private long updatedAt;

  /** What lies {@code memory} back counts for 1/e as much as the present. */
  public DecayingAverage(Duration memory, long nowNanos) {
    this.memoryNanos = (double) memory.toNanos();
    this.updatedAt = nowNanos;
  }

  /** Records that the quantity has had this value since the last call, and returns the average. */
  public double advance(long nowNanos, double value) {
    average += (1 - Math.exp((updatedAt - nowNanos) / memoryNanos)) * (value - average);
    updatedAt = nowNanos;
    return average;
  }

  /** Records that the quantity has just been greater by one for so long. */
  public void addPulse(long nanos) {
    average += 1 - Math.exp(-nanos / memoryNanos);
  }
}
