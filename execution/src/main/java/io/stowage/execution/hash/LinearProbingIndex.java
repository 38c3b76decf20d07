package io.stowage.execution.hash;

import java.util.Arrays;

/**
 * A hash table with linear probing. A slot is only an id, and the keys lie densely under their ids,
 * so the table of a bucket is sparse and still fits the cache.
 *
 * <p>Whether a key is new cannot be predicted, so no branch depends on it. Each key is first
 * written where a new one would go, and an empty slot is read as that place. The probe then stops
 * at "an equal key" either way, and only a collision takes the other branch.
 */
final class LinearProbingIndex implements PackedKeyIndex {
  /** Few enough rows that their slots stay cached between being prefetched and being probed. */
  static final int STRIDE = 512;

  /** Up to this size the table is sparser, and nothing is prefetched. */
  private static final int CACHED_SLOTS = 1 << 18;

  /** Each id plus one, or zero if the slot is empty. */
  private final int[] slots;

  LinearProbingIndex(int keys) {
    int count = 16;
    while (!holds(count, keys)) {
      count = Math.multiplyExact(count, 2);
    }
    slots = new int[count];
  }

  private static boolean holds(int slots, int keys) {
    return keys <= (slots < CACHED_SLOTS ? slots / 3 : slots / 2);
  }

  @Override
  public boolean holds(int keys) {
    return holds(slots.length, keys);
  }

  @Override
  public void find(long[][] words, int rows, int[] ids, long[][] stored) {
    for (int from = 0; from < rows; from += STRIDE) {
      int to = Math.min(from + STRIDE, rows);
      findHomes(words, from, to, ids, stored);
      if (words.length == 1) {
        findOneWord(words[0], from, to, ids, stored[0]);
      } else {
        findWords(words, from, to, ids, stored);
      }
    }
  }

  @Override
  public int insert(long[][] words, int rows, int[] ids, long[][] stored, int size) {
    for (int from = 0; from < rows; from += STRIDE) {
      int to = Math.min(from + STRIDE, rows);
      findHomes(words, from, to, ids, stored);
      size =
          switch (words.length) {
            case 1 -> insertOneWord(words[0], from, to, ids, stored[0], size);
            case 2 -> insertTwoWords(words, from, to, ids, stored, size);
            default -> insertWords(words, from, to, ids, stored, size);
          };
    }
    return size;
  }

  /** Writes the slot at which each row starts to probe. */
  private void findHomes(long[][] words, int from, int to, int[] homes, long[][] stored) {
    HashMixer.mix(words, from, to, slots.length - 1, homes);
    if (slots.length > CACHED_SLOTS) {
      CachePrefetcher.ofIds(slots, homes, from, to, stored);
    }
  }

  private void findOneWord(long[] keys, int from, int to, int[] ids, long[] known) {
    int mask = slots.length - 1;
    for (int row = from; row < to; row++) {
      int slot = ids[row];
      int id = slots[slot] - 1;
      while (((known[Math.max(id, 0)] ^ keys[row]) & ~(id >> 31)) != 0) {
        slot = (slot + 1) & mask;
        id = slots[slot] - 1;
      }
      ids[row] = id;
    }
  }

  private void findWords(long[][] words, int from, int to, int[] ids, long[][] stored) {
    int mask = slots.length - 1;
    for (int row = from; row < to; row++) {
      int slot = ids[row];
      int id = slots[slot] - 1;
      while ((difference(stored, Math.max(id, 0), words, row) & ~(id >> 31)) != 0) {
        slot = (slot + 1) & mask;
        id = slots[slot] - 1;
      }
      ids[row] = id;
    }
  }

  private int insertOneWord(long[] keys, int from, int to, int[] ids, long[] known, int size) {
    int[] table = slots;
    int mask = table.length - 1;
    for (int row = from; row < to; row++) {
      long key = keys[row];
      known[size] = key;
      int slot = ids[row];
      int id = idOrNew(table[slot], size);
      while (known[id] != key) {
        slot = (slot + 1) & mask;
        id = idOrNew(table[slot], size);
      }
      size += (table[slot] - 1) >>> 31;
      table[slot] = id + 1;
      ids[row] = id;
    }
    return size;
  }

  private int insertTwoWords(
      long[][] words, int from, int to, int[] ids, long[][] stored, int size) {
    int[] table = slots;
    int mask = table.length - 1;
    long[] firsts = words[0];
    long[] seconds = words[1];
    long[] knownFirsts = stored[0];
    long[] knownSeconds = stored[1];
    for (int row = from; row < to; row++) {
      long first = firsts[row];
      long second = seconds[row];
      knownFirsts[size] = first;
      knownSeconds[size] = second;
      int slot = ids[row];
      int id = idOrNew(table[slot], size);
      while (((knownFirsts[id] ^ first) | (knownSeconds[id] ^ second)) != 0) {
        slot = (slot + 1) & mask;
        id = idOrNew(table[slot], size);
      }
      size += (table[slot] - 1) >>> 31;
      table[slot] = id + 1;
      ids[row] = id;
    }
    return size;
  }

  private int insertWords(long[][] words, int from, int to, int[] ids, long[][] stored, int size) {
    int[] table = slots;
    int mask = table.length - 1;
    for (int row = from; row < to; row++) {
      for (int word = 0; word < words.length; word++) {
        stored[word][size] = words[word][row];
      }
      int slot = ids[row];
      int id = idOrNew(table[slot], size);
      while (difference(stored, id, words, row) != 0) {
        slot = (slot + 1) & mask;
        id = idOrNew(table[slot], size);
      }
      size += (table[slot] - 1) >>> 31;
      table[slot] = id + 1;
      ids[row] = id;
    }
    return size;
  }

  private static int idOrNew(int slot, int size) {
    int id = slot - 1;
    return id + ((id >> 31) & (size + 1));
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
    Arrays.fill(slots, 0);
  }

  @Override
  public long bytes() {
    return (long) Integer.BYTES * slots.length;
  }
}
