package io.stowage.execution.hash;

import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;

/**
 * Rejects most absent keys before they reach a join's hash table, using a much smaller array and no
 * branches. All three bits of a key are in the same word, so a test is one memory access.
 */
final class JoinKeyBloomFilter {
  private static final int KEYS_PER_WORD = 4;

  private final long[] filter;

  /** A filter that lets these packed keys pass. */
  JoinKeyBloomFilter(long[][] words, int keys) {
    filter = new long[Integer.highestOneBit(keys / KEYS_PER_WORD + 1) * 2];
    for (long hash : HashMixer.mix(words, keys, new long[keys])) {
      filter[wordOf(hash)] |= bitsOf(hash);
    }
  }

  /**
   * Does {@link PackedKeyIndex.Searchable#find} on the index that this filter was built for,
   * skipping the rejected keys. It overwrites {@code words}.
   */
  void find(
      PackedKeyIndex.Searchable index, long[][] words, int rows, int[] ids, VectorArena scratch) {
    long[] hashes = HashMixer.mix(words, rows, scratch.longs(rows));
    int[] passed = scratch.ints(rows);
    for (int row = 0; row < rows; row++) {
      ids[row] = wordOf(hashes[row]);
    }
    CachePrefetcher.of(filter, 1, ids, 0, rows);
    int count = 0;
    for (int row = 0; row < rows; row++) {
      long missing = bitsOf(hashes[row]) & ~filter[ids[row]];
      passed[count] = row;
      count += 1 + (int) ((missing | -missing) >> 63);
    }
    for (long[] word : words) {
      for (int i = 0; i < count; i++) {
        word[i] = word[passed[i]];
      }
    }
    int[] found = scratch.ints(count);
    index.find(words, count, found);
    Arrays.fill(ids, 0, rows, PackedKeyIndex.ABSENT);
    for (int i = 0; i < count; i++) {
      ids[passed[i]] = found[i];
    }
  }

  long bytes() {
    return (long) Long.BYTES * filter.length;
  }

  private int wordOf(long hash) {
    return (int) hash & (filter.length - 1);
  }

  private static long bitsOf(long hash) {
    return 1L << (hash >>> 58) | 1L << (hash >>> 52) | 1L << (hash >>> 46);
  }
}
