package io.stowage.execution.hash;

import java.util.Arrays;

/**
 * An index for keys that fill a small range densely: the packed key is used directly as a position
 * in an array.
 */
final class DirectArrayKeyIndex implements PackedKeyIndex.Searchable {
  /** Each id plus one, so that a fresh array is empty. */
  private final int[] slots;

  /** Whether the last batch had so many new keys that a branch for them would be mispredicted. */
  private boolean oftenNew = true;

  DirectArrayKeyIndex(int bits) {
    slots = new int[1 << bits];
  }

  @Override
  public void find(long[][] words, int rows, int[] ids) {
    long[] keys = words[0];
    int mask = slots.length - 1;
    for (int row = 0; row < rows; row++) {
      ids[row] = slots[(int) keys[row] & mask] - 1;
    }
  }

  @Override
  public int insert(long[][] words, int rows, int[] ids, long[][] stored, int size) {
    int after =
        oftenNew
            ? insertWithoutBranches(words[0], rows, ids, stored[0], size)
            : insertFewNew(words, rows, ids, stored, size);
    oftenNew = after - size > rows / 32;
    return after;
  }

  private int insertWithoutBranches(long[] keys, int rows, int[] ids, long[] known, int size) {
    int mask = slots.length - 1;
    for (int row = 0; row < rows; row++) {
      ids[row] = (int) keys[row] & mask;
    }
    CachePrefetcher.of(slots, ids, 0, rows);
    for (int row = 0; row < rows; row++) {
      int slot = (int) keys[row] & mask;
      int id = slots[slot] - 1;
      int isNew = id >>> 31;
      known[size] = slot;
      size += isNew;
      id += -isNew & size;
      slots[slot] = id + 1;
      ids[row] = id;
    }
    return size;
  }

  private int insertFewNew(long[][] words, int rows, int[] ids, long[][] stored, int size) {
    long[] keys = words[0];
    int mask = slots.length - 1;
    find(words, rows, ids);
    for (int row = 0; row < rows; row++) {
      if (ids[row] == ABSENT) {
        int slot = (int) keys[row] & mask;
        if (slots[slot] == 0) {
          stored[0][size] = slot;
          slots[slot] = ++size;
        }
        ids[row] = slots[slot] - 1;
      }
    }
    return size;
  }

  @Override
  public void clear() {
    Arrays.fill(slots, 0);
  }

  @Override
  public long bytes() {
    return (long) Integer.BYTES * slots.length;
  }
}
