package io.stowage.storage.encoding;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.layout.KeyHash;
import java.util.Arrays;

/**
 * Encodes a page of NUMERICs that Parquet's DECIMAL cannot hold, because their scales differ or one
 * is very long or NaN. The page has no NULLs, and at least one value.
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

  /** Takes the scratch array of {@link DeltaBinaryPacking#encode}. */
  public static void encode(NumericVector numbers, long[] deltas, ByteSink out) {
    int start = out.size();
    out.putVarint(0);
    putValues(numbers, deltas, out);
    long[] positions = new long[numbers.size()];
    NumericVector distinct = distinct(numbers, positions);
    int width = positionWidth(distinct.size());
    long bitsSaved =
        (long) Byte.SIZE
            * (out.size() - start)
            * (numbers.size() - distinct.size())
            / numbers.size();
    if (bitsSaved > (long) width * numbers.size()) {
      out.truncate(start);
      out.putVarint(distinct.size());
      BitPacking.pack(positions, 0, positions.length, width, out);
      putValues(distinct, deltas, out);
    }
  }

  public static NumericVector decode(ByteSource in, int count) {
    int distinct = in.takeCount();
    if (distinct == 0) {
      return takeValues(in, count);
    }
    int[] positions = new int[count];
    BitPacking.unpack(in, positionWidth(distinct), positions, count);
    return takeValues(in, distinct).gather(positions, count);
  }

  /** Finds the values that differ in digits or scale. Each exceptional row counts as one. */
  private static NumericVector distinct(NumericVector numbers, long[] positions) {
    long[] low = numbers.low();
    int[] firstRows = new int[positions.length];
    int[] slots = new int[4 * Integer.highestOneBit(positions.length)];
    int mask = slots.length - 1;
    int count = 0;
    for (int row = 0; row < positions.length; row++) {
      long salt = numbers.isExceptional(row) ? row : numbers.high(row);
      int slot = (int) KeyHash.combine(salt, low[row]) & mask;
      while (slots[slot] != 0 && !areSame(numbers, firstRows[slots[slot] - 1], row)) {
        slot = (slot + 1) & mask;
      }
      if (slots[slot] == 0) {
        firstRows[count++] = row;
        slots[slot] = count;
      }
      positions[row] = slots[slot] - 1L;
    }
    return numbers.gather(firstRows, count);
  }

  private static boolean areSame(NumericVector numbers, int a, int b) {
    return numbers.low()[a] == numbers.low()[b]
        && numbers.high(a) == numbers.high(b)
        && numbers.scale(a) == numbers.scale(b)
        && !numbers.isExceptional(a);
  }

  private static int positionWidth(int entries) {
    return Math.max(1, BitPacking.widthOf(entries - 1));
  }

  private static void putValues(NumericVector numbers, long[] deltas, ByteSink out) {
    long[] high = numbers.high();
    out.putByte(high == null ? 0 : 1);
    if (high != null) {
      putWords(high, numbers.size(), deltas, out);
    }
    putWords(numbers.low(), numbers.size(), deltas, out);
    putScales(numbers, out);
    TextVector texts = numbers.exceptionTexts();
    out.putVarint(texts.size());
    for (int i = 0; i < texts.size(); i++) {
      out.putVarint(texts.length(i));
      out.put(texts.bytes(), texts.start(i), texts.length(i));
    }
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

  private static void putWords(long[] words, int count, long[] deltas, ByteSink out) {
    int flag = out.claim(1);
    boolean packed = DeltaBinaryPacking.encode(words, count, Long.SIZE, deltas, out);
    out.array()[flag] = (byte) (packed ? 1 : 0);
    if (!packed) {
      out.claimBuffer(count * Long.BYTES).asLongBuffer().put(words, 0, count);
    }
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

  private static void putScales(NumericVector numbers, ByteSink out) {
    int[] positionPlusOne = new int[1 << Byte.SIZE];
    byte[] distinct = new byte[positionPlusOne.length];
    int count = 0;
    long[] positions = new long[numbers.size()];
    for (int row = 0; row < positions.length; row++) {
      int scale = numbers.scale(row) & 0xFF;
      if (positionPlusOne[scale] == 0) {
        distinct[count++] = (byte) scale;
        positionPlusOne[scale] = count;
      }
      positions[row] = positionPlusOne[scale] - 1L;
    }
    out.putSized(Arrays.copyOf(distinct, count));
    if (count > 1) {
      BitPacking.pack(positions, 0, positions.length, BitPacking.widthOf(count - 1), out);
    }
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
