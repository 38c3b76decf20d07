package io.stowage.columns.codec;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Nulls;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.WideVector;
import io.stowage.model.type.DataType;
import java.util.Arrays;

/** One column of a block: which rows are NULL, and then the values of the others only. */
final class ColumnCodec {
  private ColumnCodec() {}

  static void write(Vector column, BlockWriter out) {
    boolean[] nulls = Nulls.ifAny(column.nulls(), column.size());
    out.writeFlag(nulls != null);
    if (nulls == null) {
      writeValues(column, out);
      return;
    }
    long[] flags = new long[column.size()];
    int[] present = new int[flags.length];
    int count = 0;
    for (int i = 0; i < flags.length; i++) {
      int flag = nulls[i] ? 1 : 0;
      flags[i] = flag;
      present[count] = i;
      count += 1 - flag;
    }
    PackedLongs.write(flags, flags.length, out);
    writeValues(column.gather(present, count), out);
  }

  static Vector read(DataType type, int rows, BlockReader in) {
    in.expandBy((long) rows * Math.max(type.width(), Long.BYTES));
    if (!in.readFlag()) {
      return readValues(type, rows, in);
    }
    long[] flags = PackedLongs.read(rows, in);
    int[] positions = new int[rows];
    int count = 0;
    for (int i = 0; i < rows; i++) {
      int flag = (int) flags[i] & 1;
      positions[i] = count | -flag;
      count += 1 - flag;
    }
    return readValues(type, count, in).gatherOrNull(positions, rows);
  }

  private static void writeValues(Vector column, BlockWriter out) {
    int count = column.size();
    switch (column) {
      case LongVector longs -> {
        out.writeFlag(false);
        PackedLongs.write(longs.values(), count, out);
      }
      case WideVector wide -> {
        out.writeFlag(true);
        PackedLongs.write(wide.high(), count, out);
        PackedLongs.write(wide.low(), count, out);
      }
      case DoubleVector doubles -> {
        long[] bits = new long[count];
        Arrays.setAll(bits, i -> Double.doubleToRawLongBits(doubles.values()[i]));
        PackedLongs.write(bits, count, out);
      }
      case TextVector text -> TextCodec.write(text, out);
    }
  }

  private static Vector readValues(DataType type, int count, BlockReader in) {
    return switch (type.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, DECIMAL ->
          readWhole(type, count, in);
      case DOUBLE -> {
        long[] bits = PackedLongs.read(count, in);
        double[] values = new double[count];
        Arrays.setAll(values, i -> Double.longBitsToDouble(bits[i]));
        yield DoubleVector.of(values);
      }
      case TEXT, BYTES -> TextCodec.read(count, in);
    };
  }

  private static Vector readWhole(DataType type, int count, BlockReader in) {
    if (!in.readFlag()) {
      return LongVector.of(PackedLongs.read(count, in));
    }
    if (type.width() <= Long.BYTES) {
      throw BlockReader.corrupt("it has 128-bit values for a " + type);
    }
    long[] high = PackedLongs.read(count, in);
    return new WideVector(high, PackedLongs.read(count, in), null, count).narrow();
  }
}
