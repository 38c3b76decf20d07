package io.stowage.columns.codec;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import org.jspecify.annotations.Nullable;

/** Encodes NUMERICs without NULLs: scales, unscaled values, and the text of exceptional rows. */
final class NumericCodec {
  /** Stands for the scale if each row has its own. */
  private static final int MANY_SCALES = NumericVector.MAX_INLINE_SCALE + 1;

  private NumericCodec() {}

  static void write(NumericVector given, @Nullable Predictor predictor, PageOutput out) {
    int count = given.size();
    NumericVector numbers = given.hasOneScale() ? given : given.slice(0, count);
    out.writeByte(numbers.hasOneScale() ? numbers.scale() : MANY_SCALES);
    Vector unscaled =
        numbers.unscaled() instanceof Int128Vector wide ? wide.narrow() : numbers.unscaled();
    out.writeFlag(unscaled instanceof Int128Vector);
    if (unscaled instanceof Int128Vector wide) {
      Predictor.write(wide.low(), count, predictor, out);
      NumberCodec.write(wide.high(), count, out);
    } else {
      Predictor.write(
          NumberCodec.valuesOf((LongVector) unscaled, out.scratch()), count, predictor, out);
    }
    if (!numbers.hasOneScale()) {
      long[] scales = out.scratch().longs(count);
      for (int row = 0; row < count; row++) {
        scales[row] = numbers.scale(row);
      }
      NumberCodec.write(scales, count, out);
      TextVector texts = numbers.exceptionTexts();
      if (texts.size() > 0) {
        TextCodec.write(texts, out);
      }
    }
  }

  static NumericVector read(
      DataType type, int count, @Nullable Predictor predictor, PageInput in, VectorArena arena) {
    int scale = in.readByte(MANY_SCALES);
    boolean wide = in.readFlag();
    LongVector low = Predictor.read(count, predictor, in, wide ? VectorArena.HEAP : arena);
    Vector unscaled =
        wide
            ? new Int128Vector(
                NumberCodec.read(count, in, VectorArena.HEAP).values(), low.values(), null, count)
            : low;
    if (scale != MANY_SCALES) {
      return NumericVector.of(unscaled, checked(scale, type));
    }
    long[] stored = NumberCodec.readValues(count, in);
    byte[] scales = new byte[count];
    int exceptions = 0;
    for (int row = 0; row < count; row++) {
      boolean exceptional = stored[row] == NumericVector.EXCEPTIONAL;
      scales[row] = exceptional ? NumericVector.EXCEPTIONAL : checked(stored[row], type);
      exceptions += exceptional ? 1 : 0;
    }
    if (exceptions == 0) {
      return NumericVector.of(unscaled, scales);
    }
    try {
      return NumericVector.of(unscaled, scales, TextCodec.read(exceptions, in, in.scratch()));
    } catch (NumberFormatException _) {
      throw PageInput.corrupt("it has a NUMERIC that is not a number");
    }
  }

  private static byte checked(long scale, DataType type) {
    if (scale != Math.max(type.scale(), 0) && !type.equals(NumericType.PLAIN)) {
      throw PageInput.corrupt("it has values of scale %d for a %s".formatted(scale, type));
    }
    return (byte) PageInput.within(scale, 0, NumericVector.MAX_INLINE_SCALE);
  }
}
