package io.stowage.columns.hash;

import io.stowage.columns.vector.ArrayGathers;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextChunks;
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
  /** Longer texts would leave the cache before their next chunks are read. */
  private static final int LONGEST_BY_CHUNKS = 128;

  private RowHashes() {}

  /** The hash of each row, with every column as a key. */
  public static long[] of(Batch keys) {
    long[] hashes = new long[keys.rows()];
    fill(keys, hashes);
    return hashes;
  }

  /** The hash of each row under a routing's key types. */
  public static long[] of(Batch keys, List<DataType> keyTypes) {
    return of(keys, keyTypes, VectorArena.HEAP);
  }

  /** Likewise, at the start of an array of {@code into}. */
  public static long[] of(Batch keys, List<DataType> keyTypes, VectorArena into) {
    long[] hashes = into.longs(keys.rows());
    Arrays.fill(hashes, 0, keys.rows(), KeyHash.SEED);
    VectorArena arena = VectorArena.reusing();
    for (int c = 0; c < keys.width(); c++) {
      combine(
          keys.column(c), words(keys.column(c).drawingFrom(arena), keyTypes.get(c)), hashes, arena);
      arena.recycle();
    }
    return hashes;
  }

  /** As {@link #of(Batch)}, into the start of an array that the caller reuses. */
  public static void fill(Batch keys, long[] hashes) {
    Arrays.fill(hashes, 0, keys.rows(), KeyHash.SEED);
    VectorArena arena = VectorArena.reusing();
    for (int c = 0; c < keys.width(); c++) {
      combine(keys.column(c), words(keys.column(c).drawingFrom(arena)), hashes, arena);
      arena.recycle();
    }
  }

  private static void combine(Vector key, long[] words, long[] hashes, VectorArena scratch) {
    int size = key.size();
    boolean[] nulls = NullMasks.ifAny(key.nulls(), size);
    combine(
        nulls == null ? words : withNulls(words, nulls, size, scratch.longs(size)), size, hashes);
  }

  private static void combine(long[] words, int size, long[] hashes) {
    for (int i = 0; i < size; i++) {
      hashes[i] = KeyHash.combine(hashes[i], words[i]);
    }
  }

  private static long[] withNulls(long[] words, boolean[] nulls, int size, long[] into) {
    for (int i = 0; i < size; i++) {
      into[i] = words[i] ^ ((words[i] ^ KeyHash.NULL_WORD) & -(nulls[i] ? 1 : 0));
    }
    return into;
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
    TextChunks chunks = TextChunks.of(text, text.arena());
    if (chunks.areEquallyLong() && chunks.longest() <= LONGEST_BY_CHUNKS) {
      hashByChunks(chunks, words, text.arena().longs(size));
      return words;
    }
    byte[] bytes = text.bytes();
    int[] starts = chunks.starts();
    int[] lengths = chunks.lengths();
    for (int i = 0; i < size; i++) {
      words[i] = KeyHash.word(bytes, starts[i], starts[i] + lengths[i]);
    }
    return words;
  }

  /** {@link KeyHash#word(byte[], int, int)} for texts of one length, with vector instructions. */
  private static void hashByChunks(TextChunks text, long[] words, long[] chunk) {
    int rows = text.rows();
    int length = text.longest();
    Arrays.fill(words, 0, rows, length);
    for (int skipped = 0; skipped <= length; skipped += Long.BYTES) {
      text.read(skipped, chunk);
      if (length - skipped < Long.BYTES) {
        reverse(chunk, rows, length - skipped);
      }
      combine(chunk, rows, words);
    }
  }

  private static void reverse(long[] chunks, int rows, int bytes) {
    int unused = Long.SIZE - Byte.SIZE * bytes;
    for (int i = 0; i < rows; i++) {
      chunks[i] = Long.reverseBytes(chunks[i]) >>> unused;
    }
  }
}
