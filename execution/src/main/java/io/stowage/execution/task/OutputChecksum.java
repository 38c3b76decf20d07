package io.stowage.execution.task;

import io.stowage.columns.codec.FastTextHash;
import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.ArrayGathers;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.RowBitmap;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.NumericHash;
import java.util.Arrays;
import java.util.Objects;

/**
 * A checksum of a task's output that does not depend on the order or batching of the rows: the sum
 * of the rows' hashes. It shows whether a repeated task produced the same rows. Every materialized
 * value is hashed, so each column costs just one multiplication, and only the hash of the whole row
 * is mixed thoroughly.
 */
final class OutputChecksum {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int ROTATION = 29;

  private long[] hashes = new long[0];
  private long sum;
  private final VectorArena arena = VectorArena.reusing();

  void add(Batch batch) {
    int rows = batch.rows();
    if (hashes.length < rows) {
      hashes = new long[rows];
    }
    Arrays.fill(hashes, 0, rows, KeyHash.SEED);
    for (int c = 0; c < batch.width(); c++) {
      fold(batch.column(c), hashes);
      arena.recycle();
    }
    sum += mixedSum(hashes, rows);
  }

  long value() {
    return sum;
  }

  private void fold(Vector given, long[] hashes) {
    int rows = given.size();
    if (given.isAllNull()) {
      for (int row = 0; row < rows; row++) {
        hashes[row] = fold(hashes[row], KeyHash.NULL_WORD);
      }
      return;
    }
    Vector column = given.drawingFrom(arena);
    long scale = 0;
    if (column instanceof NumericVector numbers && numbers.hasOneScale()) {
      scale = wordOfScale(numbers.scale());
      column = numbers.unscaled();
    }
    boolean[] nulls = NullMasks.ifAny(column.nulls(), rows);
    int[] nullRows = arena.ints(nulls == null ? 0 : rows + Byte.SIZE);
    int nullCount = nulls == null ? 0 : RowBitmap.of(nulls, rows).list(nullRows);
    long[] beforeNulls = ArrayGathers.gather(hashes, nullRows, nullCount, arena);
    switch (column) {
      case LongVector longs when longs.codes() != null ->
          fold(
              Objects.requireNonNull(longs.codes()),
              longs.base() + scale,
              longs.step(),
              rows,
              hashes);
      case NumericVector numbers -> fold(wordsAsWritten(numbers), 0, rows, hashes);
      case TextVector text -> fold(words(text), 0, rows, hashes);
      default -> fold(RowHashes.words(column), scale, rows, hashes);
    }
    for (int i = 0; i < nullCount; i++) {
      hashes[nullRows[i]] = fold(beforeNulls[i], KeyHash.NULL_WORD);
    }
  }

  private static void fold(int[] codes, long base, long step, int rows, long[] hashes) {
    for (int row = 0; row < rows; row++) {
      hashes[row] = fold(hashes[row], base + step * codes[row]);
    }
  }

  private static void fold(long[] words, long base, int rows, long[] hashes) {
    for (int row = 0; row < rows; row++) {
      hashes[row] = fold(hashes[row], base + words[row]);
    }
  }

  /** The routing hash takes three multiplications in a row for every eight bytes. */
  private long[] words(TextVector text) {
    int[] codes = text.codes();
    int entries = text.entries().count();
    if (codes != null && entries < text.size()) {
      return ArrayGathers.gather(
          words(new TextVector(text.entries(), null, null, entries)), codes, text.size(), arena);
    }
    long[] words = arena.longs(text.size());
    FastTextHash.fill(text, words);
    return words;
  }

  /** Tells 1.5 from 1.50. */
  private long[] wordsAsWritten(NumericVector numbers) {
    long[] unscaled = RowHashes.words(numbers.unscaled());
    long[] words = arena.longs(numbers.size());
    for (int row = 0; row < numbers.size(); row++) {
      long digits =
          numbers.isExceptional(row) ? NumericHash.word(numbers.number(row)) : unscaled[row];
      words[row] = digits + wordOfScale(numbers.places(row));
    }
    return words;
  }

  private static long wordOfScale(int scale) {
    return scale * MULTIPLIER;
  }

  private static long fold(long hash, long word) {
    return Long.rotateLeft(hash * MULTIPLIER + word, ROTATION);
  }

  private static long mixedSum(long[] hashes, int rows) {
    long total = 0;
    for (int row = 0; row < rows; row++) {
      total += KeyHash.combine(hashes[row], 0);
    }
    return total;
  }
}
