package io.stowage.storage.encoding;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;

/**
 * Decodes a Parquet file's page of NUMERICs that Parquet's DECIMAL cannot hold, because their
 * scales differ or one is very long or NaN. The page has no NULLs, and at least one value.
 *
 * <p>Averages of few rows are long and repeat often, so a page may list each distinct value once.
 *
 * <pre>
 * the number of distinct values, or zero if every row is listed; each row's position among them
 * whether there are high words; the high words; the low words
 * the distinct scales; if there are several, each row's position among them
 * the number of exceptional rows; the text of each
 * </pre>
 */
public final class NumericPageCodec {
  private NumericPageCodec() {}

  public static NumericVector decode(ByteSource in, int count) {
    int distinct = in.takeCount();
    if (distinct == 0) {
      return takeValues(in, count);
    }
    int[] positions = new int[count];
    BitPacking.unpack(in, positionWidth(distinct), positions, count);
    return takeValues(in, distinct).gather(positions, count);
  }

  private static int positionWidth(int entries) {
    return Math.max(1, BitPacking.widthOf(entries - 1));
  }

  private static NumericVector takeValues(ByteSource in, int count) {
    Vector unscaled =
        in.takeByte() == 0
            ? LongVector.of(takeWords(in, count))
            : new Int128Vector(takeWords(in, count), takeWords(in, count), null, count);
    byte[] scales = takeScales(in, count);
    int exceptions = in.takeCount();
    if (exceptions == 0) {
      return NumericVector.of(unscaled, scales);
    }
    TextVectorBuilder texts = new TextVectorBuilder(exceptions);
    for (int i = 0; i < exceptions; i++) {
      byte[] text = in.takeSized();
      texts.append(text, 0, text.length);
    }
    return NumericVector.of(unscaled, scales, texts.build());
  }

  private static long[] takeWords(ByteSource in, int count) {
    long[] words = new long[count];
    if (in.takeByte() == 1) {
      DeltaBinaryPacking.decode(in, words);
    } else {
      in.takeBuffer(count * Long.BYTES).asLongBuffer().get(words);
    }
    return words;
  }

  private static byte[] takeScales(ByteSource in, int count) {
    byte[] distinct = in.takeSized();
    int[] positions = new int[count];
    if (distinct.length > 1) {
      BitPacking.unpack(in, BitPacking.widthOf(distinct.length - 1), positions, count);
    }
    byte[] scales = new byte[count];
    for (int row = 0; row < count; row++) {
      scales[row] = distinct[positions[row]];
    }
    return scales;
  }
}
