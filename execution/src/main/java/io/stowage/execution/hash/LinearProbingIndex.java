package io.stowage.execution.hash;

import java.util.Arrays;

/**
 * A hash table with linear probing that is at most half full. Each key is stored beside its id, so
 * that a lookup costs one cache miss. Rows are processed in strides: all rows of a stride are
 * hashed, then their first slots are prefetched, and then they probe.
 */
abstract sealed class LinearProbingIndex implements PackedKeyIndex.Searchable
    permits NarrowKeyHashIndex, SingleWordHashIndex, TwoWordHashIndex {
  /** Few enough rows that their slots stay cached until they are probed. */
  static final int STRIDE = 512;

  /** For each slot its id plus one, or zero if it is empty, and then its key. */
  final long[] slots;

  final int mask;

  private final int wordsPerSlot;

  LinearProbingIndex(int keys, int wordsPerSlot) {
    this.wordsPerSlot = wordsPerSlot;

    slots = new long[Math.multiplyExact(slotsFor(keys), wordsPerSlot)];
    mask = slotsFor(keys) - 1;
  }

  static int slotsFor(int keys) {
    return Integer.highestOneBit(Math.max(2 * keys - 1, 1)) * 2;
  }

  static Searchable of(int keys, KeyBitPacker packer) {
    if (packer.words() > 1) {
      return packer.words() == 2 ? new TwoWordHashIndex(keys) : new WideKeyHashIndex(keys);
    }
    return packer.bitsOfFirstWord() + NarrowKeyHashIndex.idBitsFor(keys) <= Long.SIZE
        ? new NarrowKeyHashIndex(keys)
        : new SingleWordHashIndex(keys);
  }

  @Override
  public final void find(long[][] words, int rows, int[] ids) {
    for (int from = 0; from < rows; from += STRIDE) {
      int to = Math.min(from + STRIDE, rows);
      hash(words, from, to, ids);
      CachePrefetcher.of(slots, 1, ids, from, to);
      findHashed(words, from, to, ids);
    }
  }

  @Override
  public final int insert(long[][] words, int rows, int[] ids, long[][] stored, int size) {
    for (int from = 0; from < rows; from += STRIDE) {
      int to = Math.min(from + STRIDE, rows);
      hash(words, from, to, ids);
      CachePrefetcher.of(slots, 1, ids, from, to);
      size = insertHashed(words, from, to, ids, stored, size);
    }
    return size;
  }

  /** Writes where in {@link #slots} each row starts to probe. */
  private void hash(long[][] words, int from, int to, int[] offsets) {
    HashMixer.mix(words, from, to, mask, offsets);
    for (int row = from; row < to; row++) {
      offsets[row] *= wordsPerSlot;
    }
  }

  /** Replaces what {@link #hash} wrote by ids. */
  abstract void findHashed(long[][] words, int from, int to, int[] ids);

  abstract int insertHashed(long[][] words, int from, int to, int[] ids, long[][] stored, int size);

  @Override
  public final boolean holds(int keys) {
    return keys <= (mask + 1) / 2;
  }

  @Override
  public final void clear() {
    Arrays.fill(slots, 0);
  }

  @Override
  public final long bytes() {
    return (long) Long.BYTES * slots.length;
  }
}
