package io.stowage.execution.sort;

import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.SortDirection;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  /** By the number of bytes that are left, which bits of a digit hold them. */
  private static final long[] LEADING_BYTES =
      IntStream.rangeClosed(0, TEXT_BYTES + 1)
          .mapToLong(left -> ~(-1L >>> (Byte.SIZE * Math.min(left, TEXT_BYTES))))
          .toArray();

  private static final int ROWS_PER_RANK = 8;

  SortKeyDigits {
    vector = vector instanceof NumericVector numbers ? NumericOrder.sortable(numbers) : vector;
    if (vector instanceof TextVector text && text.entries().count() < text.size() / ROWS_PER_RANK) {
      vector = ranks(text);
    }
    if (vector.nulls() != null) {
      vector = vector.withNulls(NullMasks.ifAny(vector.nulls(), vector.size()));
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

  /** The key as codes that order its rows, if it has such and no NULL. */
  int @Nullable [] codes() {
    return vector instanceof LongVector wholes && vector.nulls() == null ? wholes.codes() : null;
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
    byte[] bytes =
        text.bytes().length < Long.BYTES ? Arrays.copyOf(text.bytes(), Long.BYTES) : text.bytes();
    int last = bytes.length - Long.BYTES;
    int lengths = 0;
    locate(text, skipped, rows, from, to, digits);
    for (int i = from; i < to; i++) {
      int start = (int) (digits[i] >>> Integer.SIZE);
      int left = (int) digits[i];
      int at = Math.min(start, last);
      long word = (long) WORDS.get(bytes, at) << (Byte.SIZE * (start - at));
      digits[i] = ((word & LEADING_BYTES[left]) | left) ^ Long.MIN_VALUE;
      lengths |= left;
    }
    return lengths > TEXT_BYTES;
  }

  /**
   * Writes where each text goes on, above its bytes that are left. Its misses overlap in a loop of
   * their own.
   */
  private static void locate(
      TextVector text, int skipped, int[] rows, int from, int to, long[] into) {
    int[] offsets = text.entries().offsets();
    int[] codes = text.codes();
    for (int i = from; i < to; i++) {
      int entry = codes == null ? rows[i] : codes[rows[i]];
      int end = offsets[entry + 1];
      int left = Math.max(end - offsets[entry] - skipped, 0);
      into[i] = (long) (end - left) << Integer.SIZE | Math.min(left, TEXT_BYTES + 1);
    }
  }
}
