package io.stowage.execution.hash;

/**
 * Brings scattered elements of a large array into the cache, ahead of a loop that works on them.
 *
 * <p>Java has no prefetch instruction. But in a loop that does nothing except load, the processor
 * keeps dozens of cache misses in flight, whereas a loop that does even a little work on each
 * element has only a few.
 */
public final class CachePrefetcher {
  /** Smaller arrays stay in the cache anyway. */
  private static final int LEAST_BYTES = 512 << 10;

  /** Keeps the compiler from removing the loads. It is almost never written. */
  @SuppressWarnings("unused")
  private static volatile long sink;

  private CachePrefetcher() {}

  /** Loads the first of {@code width} elements for each of the indexes in a range. */
  public static void of(long[] array, int width, int[] indexes, int from, int to) {
    if (array.length >= LEAST_BYTES / Long.BYTES) {
      long sum = 0;
      for (int i = from; i < to; i++) {
        sum += array[width * indexes[i]];
      }
      keep(sum);
    }
  }

  /** Likewise for doubles. */
  public static void of(double[] array, int width, int[] indexes, int from, int to) {
    if (array.length >= LEAST_BYTES / Double.BYTES) {
      long sum = 0;
      for (int i = from; i < to; i++) {
        sum += Double.doubleToRawLongBits(array[width * indexes[i]]);
      }
      keep(sum);
    }
  }

  static void of(int[] array, int[] indexes, int from, int to) {
    if (array.length >= LEAST_BYTES / Integer.BYTES) {
      long sum = 0;
      for (int i = from; i < to; i++) {
        sum += array[indexes[i]];
      }
      keep(sum);
    }
  }

  static void of(byte[] array, int[] indexes, int from, int to) {
    if (array.length >= LEAST_BYTES) {
      long sum = 0;
      for (int i = from; i < to; i++) {
        sum += array[indexes[i]];
      }
      keep(sum);
    }
  }

  private static void keep(long sum) {
    if (sum == Long.MIN_VALUE + 1) {
      sink = sum;
    }
  }
}
