package io.stowage.columns.codec;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Encodes NUMERICs without NULLs: scales, unscaled values, and the text of exceptional rows. */
final class NumericCodec {
  /** Stands for the scale if each row has its own. */
  private static final int MANY_SCALES = NumericVector.MAX_INLINE_SCALE + 1;

  /** A page's flag for high words. */
  private static final int WIDE = 1;

  /** A page's flag for low words that are {@linkplain QuotientCodec stored as fractions}. */
  private static final int QUOTIENTS = 2;

  private NumericCodec() {}

  static void write(NumericVector given, @Nullable Predictor predictor, PageOutput out) {
    int count = given.size();
    NumericVector numbers = given.hasOneScale() ? given : given.slice(0, count);
    out.writeByte(numbers.hasOneScale() ? numbers.scale() : MANY_SCALES);
    Vector unscaled =
        numbers.unscaled() instanceof Int128Vector wide ? wide.narrow() : numbers.unscaled();
    int width = unscaled instanceof Int128Vector ? WIDE : 0;
    LongVector low =
        unscaled instanceof Int128Vector wide
            ? new LongVector(wide.low(), null, count)
            : (LongVector) unscaled;
    int start = out.position();
    out.writeByte(width);
    Predictor.write(low, predictor, out);
    if (out.allows(CodingLevel.ENTROPY)
        && QuotientCodec.maySuit(numbers)
        && QuotientCodec.suits(numbers, NumberCodec.valuesOf(low, out.scratch()))) {
      int second = out.position();
      out.writeByte(width | QUOTIENTS);
      QuotientCodec.write(numbers, NumberCodec.valuesOf(low, out.scratch()), out);
      out.keepShorter(start, second);
    }
    if (unscaled instanceof Int128Vector wide) {
      NumberCodec.write(wide.high(), count, out);
    }
    if (!numbers.hasOneScale()) {
      byte[] own = numbers.scaleOfEachRow();
      int[] scales = out.scratch().ints(count);
      for (int row = 0; row < count; row++) {
        scales[row] = own[row] - NumericVector.EXCEPTIONAL;
      }
      NumberCodec.write(
          LongVector.coded(
              scales, NumericVector.EXCEPTIONAL, 1, MANY_SCALES, null, count, out.scratch()),
          out);
      TextVector texts = numbers.exceptionTexts();
      if (texts.size() > 0) {
        TextCodec.write(texts, out);
      }
    }
  }

  static NumericVector read(
      DataType type, int count, @Nullable Predictor predictor, PageInput in, VectorArena arena) {
    int scale = in.readByte(MANY_SCALES);
    int flags = in.readByte(WIDE | QUOTIENTS);
    boolean wide = (flags & WIDE) != 0;
    Function<IntUnaryOperator, LongVector> lowAtScales;
    if ((flags & QUOTIENTS) != 0) {
      lowAtScales = QuotientCodec.read(count, in);
    } else {
      LongVector words = Predictor.read(count, predictor, in, wide ? VectorArena.HEAP : arena);
      lowAtScales = _ -> words;
    }
    long[] high = wide ? NumberCodec.read(count, in, VectorArena.HEAP).values() : null;
    long[] stored = scale == MANY_SCALES ? NumberCodec.readValues(count, in) : null;
    LongVector low = lowAtScales.apply(row -> stored == null ? scale : (byte) stored[row]);
    Vector unscaled = high == null ? low : new Int128Vector(high, low.values(), null, count);
    if (stored == null) {
      return NumericVector.of(unscaled, checked(scale, type));
    }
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
