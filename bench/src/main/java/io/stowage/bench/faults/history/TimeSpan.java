package io.stowage.bench.faults.history;

/** From one instant to another on the recording machine's clock, in milliseconds since 1970. */
public record TimeSpan(long from, long to) {
  private static final long ORIGIN_MS = System.currentTimeMillis();
  private static final long ORIGIN_NANOS = System.nanoTime();

  /** Never goes back, even if the machine's clock is set. */
  public static long now() {
    return ORIGIN_MS + (System.nanoTime() - ORIGIN_NANOS) / 1_000_000;
  }

  public static TimeSpan since(long from) {
    return new TimeSpan(from, now());
  }

  public long millis() {
    return to - from;
  }

  public boolean overlaps(TimeSpan other) {
    return from <= other.to && other.from <= to;
  }

  public boolean contains(long instant) {
    return from <= instant && instant < to;
  }
}
