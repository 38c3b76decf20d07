package io.stowage.execution.hash;

import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A hash table for keys of many words. A slot holds only an id and 32 more bits of its key's hash,
 * so the table is no larger than for narrow keys.
 *
 * <p>A stride of rows is first looked up as if equal hashes meant equal keys. The keys are then
 * stored and compared one word at a time, in loops whose cache misses overlap. Should one differ,
 * the stride is undone and repeated with a comparison at each slot.
 */
final class WideKeyHashIndex implements PackedKeyIndex.Searchable {
  private static final long TAG = -1L << Integer.SIZE;
  private static final int STRIDE = LinearProbingIndex.STRIDE;

  /** The upper half of a hash above the id plus one, or zero if the slot is empty. */
  private final long[] slots;

  private final int mask;

  /** The keys by their ids, as of the last insertion. */
  private long[][] known = new long[0][];

  WideKeyHashIndex(int keys) {
    slots = new long[LinearProbingIndex.slotsFor(keys)];
    mask = slots.length - 1;
  }

  @Override
  public void find(long[][] words, int rows, int[] ids) {
    Stride stride = new Stride(words, ids);
    for (int from = 0; from < rows; from += STRIDE) {
      stride.start(from, Math.min(STRIDE, rows - from));
      stride.findByTags();
      if (!stride.matchesAreEqual()) {
        stride.findExactly();
      }
    }
    stride.scratch.recycle();
  }

  @Override
  public int insert(long[][] words, int rows, int[] ids, long[][] stored, int size) {
    known = stored;
    Stride stride = new Stride(words, ids);
    for (int from = 0; from < rows; from += STRIDE) {
      stride.start(from, Math.min(STRIDE, rows - from));
      int added = stride.insertByTags(size);
      stride.storeAdded(size, added);
      size = stride.matchesAreEqual() ? size + added : stride.insertExactly(size, added);
    }
    stride.scratch.recycle();
    return size;
  }

  @Override
  public boolean holds(int keys) {
    return keys <= slots.length / 2;
  }

  @Override
  public void clear() {
    Arrays.fill(slots, 0);
  }

  @Override
  public long bytes() {
    return (long) Long.BYTES * slots.length;
  }

  /** Some consecutive rows of one call. */
  private final class Stride {
    final VectorArena scratch = VectorArena.reusing();
    private final long[][] allWords;
    private final int[] ids;

    /** A copy of the rows' keys, since storing new ones may overwrite the originals. */
    private final long[][] words;

    private final long[] hashes = scratch.longs(STRIDE);
    private final int[] homes = scratch.ints(STRIDE);
    private final int[] addedRows = scratch.ints(STRIDE);
    private final int[] matchedRows = scratch.ints(STRIDE);
    private int matched;
    private int first;
    private int count;

    Stride(long[][] allWords, int[] ids) {
      this.allWords = allWords;
      this.ids = ids;
      this.words = new long[allWords.length][];
      Arrays.setAll(words, word -> scratch.longs(Math.min(STRIDE, allWords[word].length)));
    }

    void start(int from, int rows) {
      first = from;
      count = rows;
      for (int word = 0; word < words.length; word++) {
        System.arraycopy(allWords[word], from, words[word], 0, rows);
      }
      HashMixer.mix(words, rows, hashes);
      for (int i = 0; i < rows; i++) {
        homes[i] = (int) hashes[i] & mask;
      }
      CachePrefetcher.of(slots, 1, homes, 0, rows);
    }

    void findByTags() {
      int found = 0;
      for (int i = 0; i < count; i++) {
        int id = (int) slots[slotByTag(hashes[i], homes[i])] - 1;
        ids[first + i] = id;
        matchedRows[found] = i;
        found += ~id >>> 31;
      }
      matched = found;
    }

    /** Returns how many keys seem new. Each row's home becomes the slot where it ended. */
    int insertByTags(int size) {
      int added = 0;
      for (int i = 0; i < count; i++) {
        int slot = slotByTag(hashes[i], homes[i]);
        int idAndOne = (int) slots[slot];
        int empty = (idAndOne - 1) >> 31;
        addedRows[added] = i;
        matchedRows[i - added] = i;
        added -= empty;
        idAndOne |= (size + added) & empty;
        slots[slot] = (hashes[i] & TAG) | idAndOne;
        homes[i] = slot;
        ids[first + i] = idAndOne - 1;
      }
      matched = count - added;
      return added;
    }

    void storeAdded(int size, int added) {
      for (int word = 0; word < words.length; word++) {
        long[] own = words[word];
        long[] into = known[word];
        for (int i = 0; i < added; i++) {
          into[size + i] = own[addedRows[i]];
        }
      }
    }

    boolean matchesAreEqual() {
      long difference = 0;
      for (int word = 0; word < words.length; word++) {
        long[] own = words[word];
        long[] others = known[word];
        for (int i = 0; i < matched; i++) {
          difference |= own[matchedRows[i]] ^ others[ids[first + matchedRows[i]]];
        }
      }
      return difference == 0;
    }

    void findExactly() {
      for (int i = 0; i < count; i++) {
        ids[first + i] = (int) slots[exactSlot(i)] - 1;
      }
    }

    int insertExactly(int size, int undone) {
      for (int i = 0; i < undone; i++) {
        slots[homes[addedRows[i]]] = 0;
      }
      for (int i = 0; i < count; i++) {
        int slot = exactSlot(i);
        if (slots[slot] == 0) {
          for (int word = 0; word < words.length; word++) {
            known[word][size] = words[word][i];
          }
          slots[slot] = (hashes[i] & TAG) | ++size;
        }
        ids[first + i] = (int) slots[slot] - 1;
      }
      return size;
    }

    private int exactSlot(int row) {
      int slot = slotByTag(hashes[row], (int) hashes[row] & mask);
      while (slots[slot] != 0 && !hasKey((int) slots[slot] - 1, row)) {
        slot = slotByTag(hashes[row], (slot + 1) & mask);
      }
      return slot;
    }

    private boolean hasKey(int id, int row) {
      return IntStream.range(0, words.length).allMatch(word -> known[word][id] == words[word][row]);
    }
  }

  /** The first slot from {@code start} on that has this hash's tag, or is empty. */
  private int slotByTag(long hash, int start) {
    int slot = start;
    while (((slots[slot] ^ hash) & TAG & (-(slots[slot] & ~TAG) >> 63)) != 0) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
