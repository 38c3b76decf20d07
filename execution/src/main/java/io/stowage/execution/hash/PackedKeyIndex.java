package io.stowage.execution.hash;

/**
 * Finds the id of a packed key. Keys come many at a time, as {@code words[word][row]}, so that the
 * cache misses of different rows overlap.
 */
sealed interface PackedKeyIndex permits CachedKeyIndex, PackedKeyIndex.Searchable {
  int ABSENT = -1;

  /** An index that can also serve a join. */
  sealed interface Searchable extends PackedKeyIndex
      permits DirectArrayKeyIndex, BitmapKeyIndex, LinearProbingIndex, WideKeyHashIndex {
    /** Looks keys up without changing anything, and so may run on several threads at once. */
    void find(long[][] words, int rows, int[] ids);
  }

  /**
   * Adds keys in row order. A new key gets the id {@code size}, the next {@code size + 1}, and so
   * on, and its words are written under that id to {@code stored}. That must have room for {@code
   * size + rows} keys. While the index is empty, that may be {@code words} itself: no id is then
   * greater than its row.
   *
   * @return the new size
   */
  int insert(long[][] words, int rows, int[] ids, long[][] stored, int size);

  /** Forgets every key. */
  void clear();

  /** Whether it can hold this many keys. */
  default boolean holds(int keys) {
    return true;
  }

  long bytes();
}
