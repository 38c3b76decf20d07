package io.stowage.execution.hash;

import java.util.Arrays;

/**
 * A hash table for keys of one or two words. A slot is only an id, and the keys lie densely under
 * their ids, so the table of a bucket is sparse and still fits the cache.
 *
 * <p>Where it cannot be predicted whether a key is new, no branch depends on that. The probe stops
 * at a slot that is empty or has an equal key, in one test. The key is then written where a new one
 * would go, and counted only if the slot was empty. Only a collision takes the other branch.
 */
final class CachedKeyIndex implements PackedKeyIndex {
  private static final int SLOTS_PER_KEY = 4;

  /**
   * Ids take 16 bits. Beyond the cache a lookup would miss twice, and a {@link LinearProbingIndex}
   * only once.
   */
  static final int MOST_KEYS = Character.MAX_VALUE;

  /** Each id plus one, or zero if the slot is empty. */
  private final char[] slots;

  /**
   * Whether the last batch had many new keys and many known ones, so that a branch would be
   * mispredicted.
   */
  private boolean mixed = true;

  CachedKeyIndex(int keys) {
    slots = new char[Integer.highestOneBit(SLOTS_PER_KEY * keys - 1) * 2];
  }

  @Override
  public boolean holds(int keys) {
    return keys <= Math.min(MOST_KEYS, slots.length / SLOTS_PER_KEY);
  }

  @Override
  public int insert(long[][] words, int rows, int[] ids, long[][] stored, int size) {
    HashMixer.mix(words, 0, rows, slots.length - 1, ids);
    int after;
    if (words.length == 1) {
      after =
          mixed
              ? insertOneWord(words[0], rows, ids, stored[0], size)
              : insertPredictably(words[0], rows, ids, stored[0], size);
    } else {
      after =
          mixed
              ? insertTwoWords(words, rows, ids, stored, size)
              : insertTwoWordsPredictably(words, rows, ids, stored, size);
    }
    mixed = Math.min(after - size, rows - (after - size)) > rows / 8;
    return after;
  }

  private int insertTwoWordsPredictably(
      long[][] words, int rows, int[] ids, long[][] stored, int size) {
    char[] table = slots;
    int mask = table.length - 1;
    long[] firsts = words[0];
    long[] seconds = words[1];
    long[] knownFirsts = stored[0];
    long[] knownSeconds = stored[1];
    for (int row = 0; row < rows; row++) {
      long first = firsts[row];
      long second = seconds[row];
      int slot = ids[row];
      int id = table[slot] - 1;
      while (id >= 0 && (knownFirsts[id] != first || knownSeconds[id] != second)) {
        slot = (slot + 1) & mask;
        id = table[slot] - 1;
      }
      if (id < 0) {
        id = size++;
        knownFirsts[id] = first;
        knownSeconds[id] = second;
        table[slot] = (char) size;
      }
      ids[row] = id;
    }
    return size;
  }

  private int insertPredictably(long[] keys, int rows, int[] ids, long[] known, int size) {
    char[] table = slots;
    int mask = table.length - 1;
    for (int row = 0; row < rows; row++) {
      long key = keys[row];
      int slot = ids[row];
      while (table[slot] != 0 && known[table[slot] - 1] != key) {
        slot = (slot + 1) & mask;
      }
      if (table[slot] == 0) {
        known[size] = key;
        table[slot] = (char) ++size;
      }
      ids[row] = table[slot] - 1;
    }
    return size;
  }

  private int insertOneWord(long[] keys, int rows, int[] ids, long[] knownKeys, int size) {
    char[] table = slots;
    int mask = table.length - 1;
    for (int row = 0; row < rows; row++) {
      long key = keys[row];
      int slot = ids[row] - 1;
      int id;
      int empty;
      do {
        slot = (slot + 1) & mask;
        empty = (table[slot] - 1) >> 31;
        id = table[slot] - 1 - empty;
      } while (((knownKeys[id] ^ key) & ~empty) != 0);
      knownKeys[size] = key;
      id |= size & empty;
      size -= empty;
      table[slot] = (char) (id + 1);
      ids[row] = id;
    }
    return size;
  }

  private int insertTwoWords(long[][] words, int rows, int[] ids, long[][] stored, int size) {
    long[] firsts = words[0];
    long[] seconds = words[1];
    long[] knownFirsts = stored[0];
    long[] knownSeconds = stored[1];
    char[] table = slots;
    int mask = table.length - 1;
    for (int row = 0; row < rows; row++) {
      long first = firsts[row];
      long second = seconds[row];
      int slot = ids[row] - 1;
      int id;
      int empty;
      do {
        slot = (slot + 1) & mask;
        empty = (table[slot] - 1) >> 31;
        id = table[slot] - 1 - empty;
      } while ((((knownFirsts[id] ^ first) | (knownSeconds[id] ^ second)) & ~empty) != 0);
      knownFirsts[size] = first;
      knownSeconds[size] = second;
      id |= size & empty;
      size -= empty;
      table[slot] = (char) (id + 1);
      ids[row] = id;
    }
    return size;
  }

  @Override
  public void clear() {
    Arrays.fill(slots, (char) 0);
  }

  @Override
  public long bytes() {
    return (long) Character.BYTES * slots.length;
  }
}
