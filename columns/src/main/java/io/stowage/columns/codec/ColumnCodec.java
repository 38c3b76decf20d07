package io.stowage.columns.codec;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one column of a block: first which rows are NULL, and then the values of the other rows.
 */
final class ColumnCodec {
  private static final int NO_NULLS = 0;
  private static final int SOME_NULLS = 1;
  private static final int ONLY_NULLS = 2;

  private ColumnCodec() {}

  static void write(Vector column, BlockEncodeBuffer out) {
    int rows = column.size();
    boolean[] nulls = NullMasks.ifAny(column.nulls(), rows);
    if (nulls == null) {
      out.writeNumber(NO_NULLS);
    } else if (NullMasks.areAll(nulls, rows)) {
      out.writeNumber(ONLY_NULLS);
      return;
    } else {
      out.writeNumber(SOME_NULLS);
      BitmapCodec.write(nulls, rows, out);
    }
    switch (column) {
      case LongVector longs -> writeNumbers(longs.values(), nulls, rows, out);
      case NumericVector numbers -> NumericColumnCodec.write(numbers, nulls, out);
      case Int128Vector _ -> throw new IllegalArgumentException("unscaled values are no column");
      case DoubleVector doubles ->
          writeNumbers(bitsOf(doubles.values(), rows, out.numbers(rows)), nulls, rows, out);
      case TextVector text ->
          TextColumnCodec.write(nulls == null ? text : present(text, nulls), out);
    }
  }

  static Vector read(DataType type, int rows, BlockByteCursor in) {
    in.expandBy((long) rows * Math.max(type.width(), Long.BYTES));
    int kind = in.readCount(ONLY_NULLS);
    if (kind == ONLY_NULLS) {
      return Vector.allNull(type, rows);
    }
    boolean[] nulls = null;
    int count = rows;
    if (kind == SOME_NULLS) {
      int bitmap = BitmapCodec.skip(rows, in);
      nulls = BitmapCodec.toFlags(in.bytes(), bitmap, rows);
      count -= BitmapCodec.countSet(in.bytes(), bitmap, rows);
    }
    return switch (type.form()) {
      case LONG -> new LongVector(readNumbers(nulls, rows, count, in), nulls, rows);
      case NUMERIC -> NumericColumnCodec.read(type, nulls, rows, count, in);
      case DOUBLE -> new DoubleVector(doublesOf(readNumbers(nulls, rows, count, in)), nulls, rows);
      case BYTES -> {
        TextVector present = TextColumnCodec.read(count, in);
        yield nulls == null ? present : present.gatherOrNull(positionsOf(nulls), rows);
      }
    };
  }

  static void writeNumbers(
      long[] values, boolean @Nullable [] nulls, int rows, BlockEncodeBuffer out) {
    if (nulls == null) {
      NumberColumnCodec.write(values, rows, out);
      return;
    }
    long[] present = out.numbers(rows);
    int count = 0;
    for (int row = 0; row < rows; row++) {
      present[count] = values[row];
      count += nulls[row] ? 0 : 1;
    }
    NumberColumnCodec.write(present, count, out);
  }

  /**
   * Reads {@code count} values into the front of an array, and then moves them to their rows,
   * starting from the back.
   */
  static long[] readNumbers(boolean @Nullable [] nulls, int rows, int count, BlockByteCursor in) {
    long[] values = new long[rows];
    NumberColumnCodec.read(values, count, in);
    if (nulls != null) {
      for (int row = rows - 1, before = count; row >= before; row--) {
        before -= nulls[row] ? 0 : 1;
        values[row] = values[before];
      }
    }
    return values;
  }

  private static TextVector present(TextVector text, boolean[] nulls) {
    int[] rows = new int[text.size()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count += nulls[row] ? 0 : 1;
    }
    return text.gather(rows, count);
  }

  /** Maps each row to its position among the rows that are not NULL, or to -1 if it is NULL. */
  private static int[] positionsOf(boolean[] nulls) {
    int[] positions = new int[nulls.length];
    for (int row = 0, count = 0; row < positions.length; row++) {
      int flag = nulls[row] ? 1 : 0;
      positions[row] = count | -flag;
      count += 1 - flag;
    }
    return positions;
  }

  private static long[] bitsOf(double[] values, int count, long[] bits) {
    for (int i = 0; i < count; i++) {
      bits[i] = Double.doubleToRawLongBits(values[i]);
    }
    return bits;
  }

  private static double[] doublesOf(long[] bits) {
    double[] values = new double[bits.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = Double.longBitsToDouble(bits[i]);
    }
    return values;
  }
}
