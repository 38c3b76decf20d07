package io.stowage.execution.hash;

/**
 * Linear probing, at most half full, with each key beside its id so that a lookup is one cache
 * miss.
 *
 * <p>Rows go through in two passes. The first looks at each row's first slot, with no branch on
 * what it finds there, so the processor runs ahead and fetches many slots at once. The second
 * settles the rest, now from the cache.
 */
abstract sealed class HashedIndex implements Index permits OneWordIndex, ManyWordIndex {
  /** Few enough rows that their slots are still cached in the second pass. */
  private static final int STRIDE = 512;

  static final int UNDECIDED = -2;

  /** For each slot its id plus one, or zero if it is empty, and then its key. */
  final long[] slots;

  final int mask;

  HashedIndex(int keys, int words) {
    int slotCount = Integer.highestOneBit(Math.max(2 * keys - 1, 1)) * 2;
    slots = new long[Math.multiplyExact(slotCount, words + 1)];
    mask = slotCount - 1;
  }

  static HashedIndex of(int keys, int words) {
    return words == 1 ? new OneWordIndex(keys) : new ManyWordIndex(keys, words);
  }

  @Override
  public final void find(long[][] words, int rows, int[] ids) {
    for (int from = 0; from < rows; from += STRIDE) {
      findStride(words, from, Math.min(from + STRIDE, rows), ids);
    }
  }

  @Override
  public final int insert(long[][] words, int rows, int[] ids, long[][] stored, int size) {
    for (int from = 0; from < rows; from += STRIDE) {
      size = insertStride(words, from, Math.min(from + STRIDE, rows), ids, stored, size);
    }
    return size;
  }

  abstract void findStride(long[][] words, int from, int to, int[] ids);

  abstract int insertStride(long[][] words, int from, int to, int[] ids, long[][] stored, int size);

  /** What a slot says about a key, from which its own differs in the bits of {@code difference}. */
  static int verdict(int entry, long difference) {
    int collides = (int) ((difference | -difference) >> 63) & (-entry >> 31);
    return ((entry - 1) & ~collides) | (UNDECIDED & collides);
  }

  @Override
  public final boolean holds(int keys) {
    return keys <= (mask + 1) / 2;
  }

  @Override
  public final long bytes() {
    return (long) Long.BYTES * slots.length;
  }
}
