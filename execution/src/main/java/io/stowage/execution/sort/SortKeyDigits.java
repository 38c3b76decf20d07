package io.stowage.execution.sort;

import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.SortDirection;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;

/**
 * One sort key as a sequence of 64-bit digits. Rows are in order when their digits, compared one
 * after the other as signed numbers, are. The first digit says whether the row is NULL.
 */
record SortKeyDigits(Vector vector, SortDirection direction) {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /**
   * A digit of text holds seven bytes of it. Its last byte is the number of bytes that were left,
   * capped at eight.
   */
  private static final int TEXT_BYTES = 7;

  private static final int ROWS_PER_RANK = 8;

  SortKeyDigits {
    vector = vector instanceof NumericVector numbers ? NumericOrder.sortable(numbers) : vector;
    if (vector instanceof TextVector text && text.entries().count() < text.size() / ROWS_PER_RANK) {
      vector = ranks(text);
    }
  }

  /** Replaces text from a small dictionary by its rank there, which is one short digit. */
  private static LongVector ranks(TextVector text) {
    int count = text.entries().count();
    TextVector entries = new TextVector(text.entries(), null, null, count);
    RadixRowSorter sorter =
        new RadixRowSorter(Batch.of(count, entries), List.of(SortDirection.ASC));
    sorter.sort(0, count);
    RowComparator comparator = ValueComparators.between(entries, entries);
    int[] sorted = sorter.rows();
    int[] ranks = new int[count];
    for (int i = 1; i < count; i++) {
      int step = comparator.compare(sorted[i - 1], sorted[i]) == 0 ? 0 : 1;
      ranks[sorted[i]] = ranks[sorted[i - 1]] + step;
    }
    return LongVector.coded(ranks, 0, 1, count, null, count, text.arena())
        .gather(Objects.requireNonNull(text.codes()), text.size())
        .withNulls(text.nulls());
  }

  /** The first digit that can tell rows apart. */
  int firstDepth() {
    return vector.nulls() == null ? 1 : 0;
  }

  /**
   * Sets {@code digits[i]} to a digit of row {@code rows[i]}, for each {@code i} in a range.
   *
   * @return whether any of these rows has further digits
   */
  boolean load(int depth, int[] rows, int from, int to, long[] digits) {
    if (depth == 0) {
      return loadNullFlags(rows, from, to, digits);
    }
    boolean more =
        switch (vector) {
          case LongVector longs -> {
            loadWholes(longs, rows, from, to, digits);
            yield false;
          }
          case DoubleVector doubles -> {
            loadDoubles(doubles.values(), rows, from, to, digits);
            yield false;
          }
          case Int128Vector wide -> {
            boolean high = depth == 1;
            long flip = high ? 0 : Long.MIN_VALUE;
            loadLongs(high ? wide.high() : wide.low(), flip, rows, from, to, digits);
            yield high;
          }
          case NumericVector _ -> throw new IllegalStateException("it was made sortable");
          case TextVector text -> loadText(text, (depth - 1) * TEXT_BYTES, rows, from, to, digits);
        };
    if (direction.descending()) {
      for (int i = from; i < to; i++) {
        digits[i] = ~digits[i];
      }
    }
    if (vector.nulls() != null) {
      equalizeNulls(rows, from, to, digits);
    }
    return more;
  }

  private boolean loadNullFlags(int[] rows, int from, int to, long[] digits) {
    boolean anyPresent = false;
    for (int i = from; i < to; i++) {
      boolean isNull = vector.isNull(rows[i]);
      digits[i] = isNull != direction.nullsFirst() ? 1 : 0;
      anyPresent |= !isNull;
    }
    return anyPresent;
  }

  /**
   * Gives every NULL the digit of some row that is not NULL, so that the NULLs tie and do not widen
   * the range.
   */
  private void equalizeNulls(int[] rows, int from, int to, long[] digits) {
    int present = from;
    while (present < to - 1 && vector.isNull(rows[present])) {
      present++;
    }
    long level = digits[present];
    for (int i = from; i < to; i++) {
      digits[i] = vector.isNull(rows[i]) ? level : digits[i];
    }
  }

  /** Codes are ordered as their values are, and have fewer bits. */
  private static void loadWholes(LongVector wholes, int[] rows, int from, int to, long[] digits) {
    int[] codes = wholes.codes();
    if (codes == null) {
      loadLongs(wholes.values(), 0, rows, from, to, digits);
      return;
    }
    for (int i = from; i < to; i++) {
      digits[i] = codes[rows[i]];
    }
  }

  private static void loadLongs(
      long[] values, long flip, int[] rows, int from, int to, long[] digits) {
    for (int i = from; i < to; i++) {
      digits[i] = values[rows[i]] ^ flip;
    }
  }

  private static void loadDoubles(double[] values, int[] rows, int from, int to, long[] digits) {
    for (int i = from; i < to; i++) {
      digits[i] = ValueComparators.rank(values[rows[i]]);
    }
  }

  private static boolean loadText(
      TextVector text, int skipped, int[] rows, int from, int to, long[] digits) {
    byte[] bytes = text.bytes();
    boolean more = false;
    for (int i = from; i < to; i++) {
      int row = rows[i];
      int left = Math.clamp(text.length(row) - skipped, 0, TEXT_BYTES + 1);
      long word = left == 0 ? 0 : leading(bytes, text.start(row) + skipped, left);
      digits[i] = (word | left) ^ Long.MIN_VALUE;
      more |= left > TEXT_BYTES;
    }
    return more;
  }

  /** Up to seven of the bytes that are left, at the top of a word. */
  private static long leading(byte[] bytes, int at, int left) {
    int count = Math.min(left, TEXT_BYTES);
    if (at <= bytes.length - Long.BYTES) {
      return (long) WORDS.get(bytes, at) & ~(-1L >>> (Byte.SIZE * count));
    }
    long word = 0;
    for (int b = 0; b < count; b++) {
      word |= (bytes[at + b] & 0xFFL) << (Byte.SIZE * (TEXT_BYTES - b));
    }
    return word;
  }
}
