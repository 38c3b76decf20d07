package io.stowage.execution.hash;

/** The least and greatest of some values; empty if {@code min > max}. */
record Range(long min, long max) {
  static Range of(long[] lane, int rows) {
    if (rows == 0) {
      return new Range(Long.MAX_VALUE, Long.MIN_VALUE);
    }
    if (Lanes.isZero(lane)) {
      return new Range(0, 0);
    }
    long min = lane[0];
    long max = lane[0];
    for (int row = 0; row < rows; row++) {
      min = Math.min(min, lane[row]);
      max = Math.max(max, lane[row]);
    }
    return new Range(min, max);
  }

  Range union(Range other) {
    return new Range(Math.min(min, other.min), Math.max(max, other.max));
  }

  /** Unsigned. */
  long span() {
    return min > max ? 0 : max - min;
  }

  /** How many bits tell the values apart. */
  int bits() {
    return Long.SIZE - Long.numberOfLeadingZeros(span());
  }
}
