package io.stowage.storage.disk;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Measures how long a disk takes to serve one kind of call. Safe for many threads.
 *
 * <p>It divides the time in which any call was under way by the calls that were served, so a queue
 * does not count. If 50 syncs begin together and the last ends after 0.5 s, each has taken 10 ms. A
 * call that hangs counts with its time so far.
 */
public final class DiskCallTimer {
  /** The result is their median, so that a pause of the process is not slowness. */
  private static final int SAMPLES = 5;

  /** A slow worker gets no tasks, so what they have shown is kept for so many samples. */
  private static final int IDLE_SAMPLES_TO_FORGET = 30;

  private final LongSupplier nanoClock;
  private final double[] samples = new double[SAMPLES];
  private int nextSample;
  private int idleSamples;
  private int underWay;
  private long busySince;
  private long busyNanos;
  private long ended;
  private long endedAtSample;

  /** A call that may wait for the disk. */
  public interface Call {
    void run() throws IOException;
  }

  DiskCallTimer(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  public void time(Call call) throws IOException {
    begin();
    try {
      call.run();
    } finally {
      end();
    }
  }

  synchronized void begin() {
    if (underWay++ == 0) {
      busySince = nanoClock.getAsLong();
    }
  }

  synchronized void end() {
    ended++;
    if (--underWay == 0) {
      busyNanos += nanoClock.getAsLong() - busySince;
    }
  }

  synchronized boolean isBusy() {
    return underWay > 0;
  }

  synchronized long endedCalls() {
    return ended;
  }

  /**
   * Takes a sample, and returns the seconds that a call has lately taken.
   *
   * @param otherWork what else the disk has done since the last sample, counted in calls
   */
  synchronized double sample(double otherWork) {
    long calls = Math.max(ended - endedAtSample, Math.min(1, underWay));
    if (underWay > 0) {
      long now = nanoClock.getAsLong();
      busyNanos += now - busySince;
      busySince = now;
    }
    if (calls > 0) {
      samples[nextSample] = busyNanos / 1e9 / (calls + otherWork);
      nextSample = (nextSample + 1) % SAMPLES;
      idleSamples = 0;
    } else if (++idleSamples == IDLE_SAMPLES_TO_FORGET) {
      Arrays.fill(samples, 0);
    }
    busyNanos = 0;
    endedAtSample = ended;
    return Arrays.stream(samples).sorted().toArray()[SAMPLES / 2];
  }
}
