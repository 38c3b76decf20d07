package io.stowage.execution.hash;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;

/**
 * Assigns rows to buckets by a hash of their keys that is independent of the routing hash, and of
 * the hash at any other depth of splitting.
 */
public final class KeyBuckets {
  private static final long SALT_PER_DEPTH = 0x9E3779B97F4A7C15L;

  private final int bits;
  private final long salt;
  private long[] hashes = new long[0];
  private int[] buckets = new int[0];

  public KeyBuckets(int bits, int depth) {
    this.bits = bits;
    this.salt = depth * SALT_PER_DEPTH;
  }

  /** Each row's bucket, in an array that the next call reuses. */
  public int[] of(Batch keys) {
    int rows = keys.rows();
    if (hashes.length < rows) {
      hashes = new long[rows];
      buckets = new int[rows];
    }
    RowHashes.fill(keys, hashes);
    int mask = (1 << bits) - 1;
    for (int row = 0; row < rows; row++) {
      buckets[row] = (int) HashMixer.mix(hashes[row] + salt) & mask;
    }
    return buckets;
  }
}
