package io.stowage.columns.row;

import java.util.Arrays;

/**
 * Where the buckets of a page start: bucket {@code first + i} at row {@code starts[i]}. The last
 * element ends the rows. Buckets that are not listed are empty.
 */
@SuppressWarnings("ArrayRecordComponent")
record BucketIndex(int bits, int first, int[] starts) {
  int start(int bucket) {
    return starts[Math.clamp((long) bucket - first, 0, starts.length - 1)];
  }

  /** The index of a page that has only the rows from {@code from} up to {@code to}. */
  BucketIndex slice(int from, int to) {
    int lowest = countUpTo(from) - 1;
    int[] sliced = new int[Math.max(countUpTo(to - 1) - lowest, 0) + 1];
    Arrays.setAll(sliced, i -> Math.clamp(starts[lowest + i], from, to) - from);
    return new BucketIndex(bits, first + lowest, sliced);
  }

  /** The number of starts that are not after this row. */
  private int countUpTo(int row) {
    int low = 0;
    for (int high = starts.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (starts[middle] <= row) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  long retainedBytes() {
    return (long) Integer.BYTES * starts.length;
  }
}
