package io.stowage.storage.disk;

import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Measures the speed of one disk by its syncs, writes and reads. It measures what the disk gives,
 * and not what the worker has put on it, so the bytes that it moves excuse its calls. Safe for many
 * threads.
 */
public final class DiskPace {
  /** A hard disk moves this much in the time of a few seeks. */
  private static final double BYTES_PER_CALL = 4 << 20;

  /** Written bytes reach the disk in the seconds that follow. */
  private static final double BYTES_REMEMBERED = 0.7;

  private final DiskCallTimer syncs;
  private final DiskCallTimer writes;
  private final DiskCallTimer reads;
  private final LongAdder movedBytes = new LongAdder();
  private double recentBytes;
  private volatile double callSeconds;

  DiskPace(LongSupplier nanoClock) {
    syncs = new DiskCallTimer(nanoClock);
    writes = new DiskCallTimer(nanoClock);
    reads = new DiskCallTimer(nanoClock);
  }

  public DiskCallTimer syncs() {
    return syncs;
  }

  public void timeWrite(long bytes, DiskCallTimer.Call write) throws IOException {
    writes.time(write);
    noteMoved(bytes);
  }

  DiskCallTimer reads() {
    return reads;
  }

  /** Notes bytes that were written, or read from the disk itself and not from the page cache. */
  void noteMoved(long bytes) {
    movedBytes.add(bytes);
  }

  /** Should be called every second. */
  synchronized void sample() {
    recentBytes = Math.max((double) movedBytes.sumThenReset(), BYTES_REMEMBERED * recentBytes);
    callSeconds =
        Stream.of(syncs, writes, reads)
            .mapToDouble(timer -> timer.sample(recentBytes / BYTES_PER_CALL))
            .max()
            .orElseThrow();
  }

  /** How long the slowest kind of call has lately taken, as of the last sample. */
  double callSeconds() {
    return callSeconds;
  }
}
