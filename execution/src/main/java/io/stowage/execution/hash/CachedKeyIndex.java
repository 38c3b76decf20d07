package io.stowage.execution.hash;

import java.util.Arrays;

/**
 * A hash table with linear probing. A slot is only an id, and the keys lie densely under their ids,
 * so the table of a bucket is sparse and still fits the cache.
 *
 * <p>Whether a key is new cannot be predicted, so no branch depends on it. The probe stops at a
 * slot that is empty or has an equal key, in one test. The key is then written where a new one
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

  /** Whether the last batch had so many new keys that a branch for them would be mispredicted. */
  private boolean oftenNew = true;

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
    int after =
        switch (words.length) {
          case 1 ->
              oftenNew
                  ? insertOneWord(words[0], rows, ids, stored[0], size)
                  : insertFewNew(words[0], rows, ids, stored[0], size);
          case 2 -> insertTwoWords(words, rows, ids, stored, size);
          case 3, 4 -> insertFourWords(words, rows, ids, stored, size);
          default -> insertWords(words, rows, ids, stored, size);
        };
    oftenNew = after - size > rows / 32;
    return after;
  }

  private int insertFewNew(long[] keys, int rows, int[] ids, long[] known, int size) {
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

  /** A key of three words has its last one twice. */
  private int insertFourWords(long[][] words, int rows, int[] ids, long[][] stored, int size) {
    long[] as = words[0];
    long[] bs = words[1];
    long[] cs = words[2];
    long[] ds = words[words.length - 1];
    long[] knownAs = stored[0];
    long[] knownBs = stored[1];
    long[] knownCs = stored[2];
    long[] knownDs = stored[words.length - 1];
    char[] table = slots;
    int mask = table.length - 1;
    for (int row = 0; row < rows; row++) {
      long a = as[row];
      long b = bs[row];
      long c = cs[row];
      long d = ds[row];
      int slot = ids[row] - 1;
      int id;
      int empty;
      do {
        slot = (slot + 1) & mask;
        empty = (table[slot] - 1) >> 31;
        id = table[slot] - 1 - empty;
      } while ((((knownAs[id] ^ a) | (knownBs[id] ^ b) | (knownCs[id] ^ c) | (knownDs[id] ^ d))
              & ~empty)
          != 0);
      knownAs[size] = a;
      knownBs[size] = b;
      knownCs[size] = c;
      knownDs[size] = d;
      id |= size & empty;
      size -= empty;
      table[slot] = (char) (id + 1);
      ids[row] = id;
    }
    return size;
  }

  private int insertWords(long[][] words, int rows, int[] ids, long[][] stored, int size) {
    char[] table = slots;
    int mask = table.length - 1;
    for (int row = 0; row < rows; row++) {
      int slot = ids[row] - 1;
      int id;
      int empty;
      do {
        slot = (slot + 1) & mask;
        empty = (table[slot] - 1) >> 31;
        id = table[slot] - 1 - empty;
      } while ((difference(stored, id, words, row) & ~empty) != 0);
      for (int word = 0; word < words.length; word++) {
        stored[word][size] = words[word][row];
      }
      id |= size & empty;
      size -= empty;
      table[slot] = (char) (id + 1);
      ids[row] = id;
    }
    return size;
  }

  private static long difference(long[][] stored, int id, long[][] words, int row) {
    long bits = (stored[0][id] ^ words[0][row]) | (stored[1][id] ^ words[1][row]);
    for (int word = 2; word < words.length; word++) {
      bits |= stored[word][id] ^ words[word][row];
    }
    return bits;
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
