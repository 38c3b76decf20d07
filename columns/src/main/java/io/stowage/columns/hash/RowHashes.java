package io.stowage.columns.hash;

import io.stowage.columns.vector.ArrayGathers;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.List;

/**
 * Computes {@link KeyHash} for whole vectors. The results are identical to hashing each row by
 * itself.
 */
public final class RowHashes {
  private RowHashes() {}

  /** The hash of each row, with every column as a key. */
  public static long[] of(Batch keys) {
    long[] hashes = new long[keys.rows()];
    fill(keys, hashes);
    return hashes;
  }

  /** The hash of each row under a routing's key types. */
  public static long[] of(Batch keys, List<DataType> keyTypes) {
    long[] hashes = new long[keys.rows()];
    Arrays.fill(hashes, KeyHash.SEED);
    VectorArena arena = VectorArena.reusing();
    for (int c = 0; c < keys.width(); c++) {
      combine(keys.column(c), words(keys.column(c).drawingFrom(arena), keyTypes.get(c)), hashes);
      arena.recycle();
    }
    return hashes;
  }

  /** As {@link #of(Batch)}, into the start of an array that the caller reuses. */
  public static void fill(Batch keys, long[] hashes) {
    Arrays.fill(hashes, 0, keys.rows(), KeyHash.SEED);
    VectorArena arena = VectorArena.reusing();
    for (int c = 0; c < keys.width(); c++) {
      combine(keys.column(c), words(keys.column(c).drawingFrom(arena)), hashes);
      arena.recycle();
    }
  }

  private static void combine(Vector key, long[] words, long[] hashes) {
    int size = key.size();
    boolean[] nulls = key.nulls();
    if (nulls == null) {
      for (int i = 0; i < size; i++) {
        hashes[i] = KeyHash.combine(hashes[i], words[i]);
      }
    } else {
      for (int i = 0; i < size; i++) {
        hashes[i] = KeyHash.combine(hashes[i], nulls[i] ? KeyHash.NULL_WORD : words[i]);
      }
    }
  }

  /**
   * Returns the 64-bit word that each row adds to its hash, which is arbitrary for a NULL. The
   * caller must not change the array.
   */
  public static long[] words(Vector key) {
    return switch (key) {
      case LongVector longs -> longs.values();
      case DoubleVector doubles -> words(doubles);
      case Int128Vector wide -> words(wide.high(), wide.low(), key.size());
      case NumericVector numbers -> NumericWords.of(numbers);
      case TextVector text -> textWords(text);
    };
  }

  /** As {@link #words(Vector)}, under a routing's key type. */
  public static long[] words(Vector key, DataType keyType) {
    return key instanceof NumericVector numbers ? NumericWords.of(numbers, keyType) : words(key);
  }

  private static long[] words(DoubleVector doubles) {
    double[] values = doubles.values();
    int size = doubles.size();
    long[] words = doubles.arena().longs(size);
    for (int i = 0; i < size; i++) {
      words[i] = KeyHash.word(values[i]);
    }
    return words;
  }

  private static long[] words(long[] high, long[] low, int size) {
    long[] words = new long[size];
    for (int i = 0; i < size; i++) {
      words[i] = KeyHash.word(high[i], low[i]);
    }
    return words;
  }

  private static long[] textWords(TextVector text) {
    int size = text.size();
    int[] codes = text.codes();
    long[] ofEntry = codes == null ? null : text.entries().wordsIfWorthIt(size);
    if (codes != null && ofEntry != null) {
      return ArrayGathers.gather(ofEntry, codes, size, text.arena());
    }
    long[] words = text.arena().longs(size);
    byte[] bytes = text.bytes();
    for (int i = 0; i < size; i++) {
      words[i] = KeyHash.word(bytes, text.start(i), text.end(i));
    }
    return words;
  }
}
