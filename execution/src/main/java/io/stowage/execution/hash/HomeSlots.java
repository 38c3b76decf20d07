package io.stowage.execution.hash;

/**
 * Says at which slot of a {@link LinearProbingIndex} each key starts to probe.
 *
 * <p>If all keys are known beforehand, each range of the first lane can get a region of its own, in
 * proportion to its keys. Keys that come in that lane's order then stay within the cache, however
 * large the table is.
 */
sealed interface HomeSlots {
  HomeSlots ANYWHERE = new Anywhere();

  /** Writes a slot from zero to {@code mask} for each row in a range. */
  void find(long[][] words, int from, int to, int mask, int[] homes);

  record Anywhere() implements HomeSlots {
    @Override
    public void find(long[][] words, int from, int to, int mask, int[] homes) {
      HashMixer.mix(words, from, to, mask, homes);
    }
  }

  final class ByRange implements HomeSlots {
    private static final int RANGE_BITS = 10;
    private static final int HASH_BITS = Integer.SIZE - 1;

    private final int word;
    private final int shift;
    private final int lastRange;

    /** Where each range's region starts, as a fraction of the table that has {@link #HASH_BITS}. */
    private final long[] starts;

    ByRange(KeyField first, long[][] words, int rows) {
      int dropped = Math.max(0, Long.bitCount(first.mask()) - RANGE_BITS);
      word = first.word();
      shift = first.shift() + dropped;
      lastRange = (int) (first.mask() >>> dropped);
      starts = new long[lastRange + 2];
      for (int row = 0; row < rows; row++) {
        starts[rangeOf(words[word][row]) + 1]++;
      }
      long before = 0;
      for (int range = 0; range < starts.length; range++) {
        before += starts[range];
        starts[range] = (before << HASH_BITS) / rows;
      }
    }

    private int rangeOf(long packed) {
      return (int) (packed >>> shift) & lastRange;
    }

    @Override
    public void find(long[][] words, int from, int to, int mask, int[] homes) {
      HashMixer.mix(words, from, to, Integer.MAX_VALUE, homes);
      long[] packed = words[word];
      int unused = HASH_BITS - Integer.bitCount(mask);
      for (int row = from; row < to; row++) {
        int range = rangeOf(packed[row]);
        long fraction =
            starts[range] + (((starts[range + 1] - starts[range]) * homes[row]) >>> HASH_BITS);
        homes[row] = (int) (fraction >>> unused) & mask;
      }
    }
  }
}
