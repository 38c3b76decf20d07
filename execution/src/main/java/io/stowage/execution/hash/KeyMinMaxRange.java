package io.stowage.execution.hash;

/** The least and greatest of some values; empty if {@code min > max}. */
record KeyMinMaxRange(long min, long max) {
  static KeyMinMaxRange of(long[] lane, int rows) {
    if (rows == 0) {
      return new KeyMinMaxRange(Long.MAX_VALUE, Long.MIN_VALUE);
    }
    if (HashKeyEncoder.isZero(lane)) {
      return new KeyMinMaxRange(0, 0);
    }
    long min = lane[0];
    long max = lane[0];
    for (int row = 0; row < rows; row++) {
      min = Math.min(min, lane[row]);
      max = Math.max(max, lane[row]);
    }
    return new KeyMinMaxRange(min, max);
  }

  KeyMinMaxRange union(KeyMinMaxRange other) {
    return new KeyMinMaxRange(Math.min(min, other.min), Math.max(max, other.max));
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
