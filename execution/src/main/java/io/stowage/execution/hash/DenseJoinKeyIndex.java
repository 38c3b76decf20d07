package io.stowage.execution.hash;

import io.stowage.columns.compare.BranchFreeOrder;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;

/**
 * Indexes one key of whole numbers that fill a small range, as the keys of most dimensions do. A
 * key's distance from the least one is its position in an array, so nothing is packed or hashed.
 */
final class DenseJoinKeyIndex implements JoinKeyIndex {
  private static final int SLOTS_PER_ROW = 4;

  /** An array that stays in a core's cache may be emptier. */
  private static final int CACHED_SLOTS = 1 << 17;

  private static final int CACHED_SLOTS_PER_ROW = 12;
  private static final int LEAST_SLOTS = 1 << 12;

  /** Distances below this can be computed in 32 bits. */
  private static final int NEAR = 1 << 30;

  private final long least;

  /** Each id plus one, and a last, empty slot for all keys outside the range. */
  private final int[] slots;

  private final int size;

  static boolean suits(LongVector keys) {
    long rows = keys.size();
    long most =
        Math.max(
            Math.min(SLOTS_PER_ROW * rows, NEAR),
            Math.clamp(CACHED_SLOTS_PER_ROW * rows, LEAST_SLOTS, CACHED_SLOTS));
    return Long.compareUnsigned(keys.max() - keys.min(), most) < 0;
  }

  /** No key may be NULL. */
  DenseJoinKeyIndex(LongVector keys, int[] ids) {
    least = keys.min();
    slots = new int[(int) (keys.max() - least) + 2];
    findSlots(keys, ids);
    int distinct = 0;
    for (int row = 0, rows = keys.size(); row < rows; row++) {
      int slot = ids[row];
      int id = slots[slot] - 1;
      int isNew = id >>> 31;
      distinct += isNew;
      id += -isNew & distinct;
      slots[slot] = id + 1;
      ids[row] = id;
    }
    size = distinct;
  }

  private void find(Batch batch, int[] ids) {
    LongVector keys = (LongVector) batch.column(0);
    int rows = batch.rows();
    findSlots(keys, ids);
    boolean[] nulls = keys.nulls();
    if (nulls == null) {
      for (int row = 0; row < rows; row++) {
        ids[row] = slots[ids[row]] - 1;
      }
      return;
    }
    for (int row = 0; row < rows; row++) {
      ids[row] = (slots[ids[row]] - 1) | -(nulls[row] ? 1 : 0);
    }
  }

  private void findSlots(LongVector keys, int[] found) {
    int rows = keys.size();
    int outside = slots.length - 1;
    int[] codes = keys.codes();
    if (codes != null && isNear(keys)) {
      int first = (int) (keys.base() - least);
      int step = (int) keys.step();
      for (int row = 0; row < rows; row++) {
        found[row] = Math.min((first + step * codes[row]) & Integer.MAX_VALUE, outside);
      }
      return;
    }
    for (int row = 0; row < rows; row++) {
      long distance = keys.get(row) - least;
      long beyond = -BranchFreeOrder.isAboveUnsigned(distance, outside);
      found[row] = (int) ((distance & ~beyond) | (outside & beyond));
    }
  }

  /** Then a negative distance, without its sign, is beyond the last slot. */
  private boolean isNear(LongVector coded) {
    long lowest = Math.min(least, coded.base());
    long highest = Math.max(least, coded.base() + coded.step() * coded.maxCode());
    return Long.compareUnsigned(highest - lowest, NEAR) < 0;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public long bytes() {
    return (long) Integer.BYTES * slots.length;
  }

  @Override
  public Lookup lookup() {
    return this::find;
  }
}
