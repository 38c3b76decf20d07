package io.stowage.columns.codec;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes the NUMERICs of a block: unscaled values, scales, and the text of exceptional rows. */
final class NumericColumnCodec {
  /** Stands for the scale if each row has its own. */
  private static final int MANY_SCALES = NumericVector.MAX_INLINE_SCALE + 1;

  private NumericColumnCodec() {}

  static void write(NumericVector numbers, boolean @Nullable [] nulls, BlockEncodeBuffer out) {
    int rows = numbers.size();
    long[] high = numbers.high();
    out.writeFlag(high != null);
    if (high != null) {
      ColumnCodec.writeNumbers(high, nulls, rows, out);
    }
    ColumnCodec.writeNumbers(numbers.low(), nulls, rows, out);
    out.writeNumber(numbers.hasOneScale() ? numbers.scale() : MANY_SCALES);
    if (!numbers.hasOneScale()) {
      long[] scales = new long[rows];
      Arrays.setAll(scales, numbers::scale);
      ColumnCodec.writeNumbers(scales, nulls, rows, out);
      TextVector texts = numbers.exceptionTexts();
      if (texts.size() > 0) {
        TextColumnCodec.write(texts, out);
      }
    }
  }

  static NumericVector read(
      DataType type, boolean @Nullable [] nulls, int rows, int count, BlockByteCursor in) {
    long[] high = in.readFlag() ? ColumnCodec.readNumbers(nulls, rows, count, in) : null;
    long[] low = ColumnCodec.readNumbers(nulls, rows, count, in);
    Vector unscaled =
        high == null
            ? new LongVector(low, nulls, rows)
            : new Int128Vector(high, low, nulls, rows).narrow();
    int scale = in.readCount(MANY_SCALES);
    if (scale != MANY_SCALES) {
      return NumericVector.of(unscaled, checked(scale, type));
    }
    long[] stored = ColumnCodec.readNumbers(nulls, rows, count, in);
    byte[] scales = new byte[rows];
    int exceptions = 0;
    for (int row = 0; row < rows; row++) {
      if (!unscaled.isNull(row)) {
        boolean exceptional = stored[row] == NumericVector.EXCEPTIONAL;
        scales[row] = exceptional ? NumericVector.EXCEPTIONAL : checked(stored[row], type);
        exceptions += exceptional ? 1 : 0;
      }
    }
    if (exceptions == 0) {
      return NumericVector.of(unscaled, scales);
    }
    try {
      return NumericVector.of(unscaled, scales, TextColumnCodec.read(exceptions, in));
    } catch (NumberFormatException _) {
      throw BlockByteCursor.corrupt("it has a NUMERIC that is not a number");
    }
  }

  private static byte checked(long scale, DataType type) {
    if (!type.equals(NumericType.PLAIN) && scale != Math.max(type.scale(), 0)) {
      throw BlockByteCursor.corrupt("it has values of scale %d for a %s".formatted(scale, type));
    }
    return (byte) BlockByteCursor.within(scale, 0, NumericVector.MAX_INLINE_SCALE);
  }
}
