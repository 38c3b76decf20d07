package io.stowage.execution.hash;

import java.util.Arrays;

/**
 * An index for keys that are all known beforehand and are spread thinly over a range, as they are
 * after a filter. It has one bit for each value of the range. A key's rank among the set bits is a
 * perfect hash, and looking up an absent key needs no branch and touches only the bitmap.
 */
final class BitmapKeyIndex implements PackedKeyIndex.Searchable {
  private final long[] bitmap;

  /** How many bits are set before each word of the bitmap. */
  private final int[] ranks;

  /** Zero for absent keys, and then each id plus one, by rank. */
  private final int[] slots;

  /** An empty index into which only these keys can be inserted. */
  BitmapKeyIndex(int bits, long[] keys, int rows) {
    bitmap = new long[(int) Math.ceilDiv(1L << bits, Long.SIZE)];
    for (int row = 0; row < rows; row++) {
      bitmap[(int) (keys[row] >>> 6)] |= 1L << keys[row];
    }
    ranks = new int[bitmap.length];
    int distinct = 0;
    for (int word = 0; word < bitmap.length; word++) {
      ranks[word] = distinct;
      distinct += Long.bitCount(bitmap[word]);
    }
    slots = new int[distinct + 1];
  }

  @Override
  public void find(long[][] words, int rows, int[] ids) {
    long[] keys = words[0];
    for (int row = 0; row < rows; row++) {
      ids[row] = (int) (keys[row] >>> 6);
    }
    CachePrefetcher.of(bitmap, 1, ids, 0, rows);
    for (int row = 0; row < rows; row++) {
      ids[row] = slotOf(keys[row]);
    }
    for (int row = 0; row < rows; row++) {
      ids[row] = slots[ids[row]] - 1;
    }
  }

  @Override
  public int insert(long[][] words, int rows, int[] ids, long[][] stored, int size) {
    long[] keys = words[0];
    for (int row = 0; row < rows; row++) {
      int slot = slotOf(keys[row]);
      if (slots[slot] == 0) {
        stored[0][size] = keys[row];
        slots[slot] = ++size;
      }
      ids[row] = slots[slot] - 1;
    }
    return size;
  }

  private int slotOf(long key) {
    int word = (int) (key >>> 6);
    long upToKey = bitmap[word] << ~key;
    int present = (int) (upToKey >> 63);
    return (ranks[word & present] + Long.bitCount(upToKey)) & present;
  }

  @Override
  public void clear() {
    Arrays.fill(slots, 0);
  }

  @Override
  public long bytes() {
    return (long) (Long.BYTES + Integer.BYTES) * bitmap.length
        + (long) Integer.BYTES * slots.length;
  }
}
