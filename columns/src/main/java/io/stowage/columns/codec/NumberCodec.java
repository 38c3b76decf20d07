package io.stowage.columns.codec;

import io.stowage.columns.vector.CodeRange;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;

/**
 * Encodes whole numbers without NULLs. They become {@linkplain CommonDivisor codes}, which are
 * decoded straight into a coded {@link LongVector}. Codes of more than 31 bits are cut in two, and
 * few values that lie far apart get a dictionary.
 */
final class NumberCodec {
  private static final int CONSTANT = 0;
  private static final int NARROW = 1;
  private static final int WIDE = 2;
  private static final int DICTIONARY = 3;
  private static final int WIDE_RUNS = 4;

  private static final int FEWEST_FOR_DICTIONARY = 64;

  /** A dictionary is built if it is expected to leave at most this share of the bytes. */
  private static final double DICTIONARY_SHARE = 0.85;

  /**
   * What a dictionary costs each row in time, as the bits that it must save unless cores are idle.
   */
  private static final int BITS_WORTH_A_LOOKUP = 2;

  private NumberCodec() {}

  /** Writes at least one value. */
  static void write(long[] values, int count, PageOutput out) {
    write(new LongVector(values, null, count), out);
  }

  static void write(LongVector numbers, PageOutput out) {
    int start = out.position();
    int count = numbers.size();
    CommonDivisor form = CommonDivisor.of(numbers, out.scratch());
    if (!form.isNarrow() && WideRunCodec.suits(numbers.values(), count)) {
      out.writeByte(WIDE_RUNS);
      LongVector heads = WideRunCodec.writeStarts(numbers.values(), count, out);
      writeCodes(heads, CommonDivisor.of(heads, out.scratch()), out);
    } else {
      writeCodes(numbers, form, out);
    }
    int second = out.position();
    EncodingHistory history = out.history();
    if (!out.allows(CodingLevel.STANDARD)
        || (history != null && history.advisesAgainstDictionary())
        || !dictionaryMayPay(numbers, form, second - start, out)) {
      return;
    }
    if (history != null) {
      history.noteDictionary();
    }
    NumberDictionary dictionary =
        NumberDictionary.of(valuesOf(numbers, out.scratch()), count, count / 2, out.scratch());
    if (dictionary != null) {
      out.writeByte(DICTIONARY);
      out.writeNumber(dictionary.size());
      LongVector entries = new LongVector(dictionary.entries(), null, dictionary.size());
      writeCodes(entries, CommonDivisor.of(entries, out.scratch()), out);
      CodeSequenceCodec.write(
          dictionary.codes(), count, new CodeRange(0, dictionary.size() - 1), out);
      out.keepShorter(start, second);
    }
  }

  private static boolean dictionaryMayPay(
      LongVector numbers, CommonDivisor form, int bytes, PageOutput out) {
    int count = numbers.size();
    int width = Long.SIZE - Long.numberOfLeadingZeros(form.maxCode());
    double bits = (double) Byte.SIZE * bytes;
    double allowed =
        DICTIONARY_SHARE * bits
            - (out.allows(CodingLevel.ENTROPY) ? 0 : BITS_WORTH_A_LOOKUP * count);
    if (count < FEWEST_FOR_DICTIONARY || width < 4 || allowed < 1.7 * count) {
      return false;
    }
    int entries = NumberDictionary.estimateSize(numbers);
    // What runs or skew saved of the values' bits, they are taken to save of the codes' too.
    double codeBits = BitPacker.widthOf(entries - 1) * Math.min(count, bits / width);
    return codeBits + (double) entries * width < allowed;
  }

  private static void writeCodes(LongVector numbers, CommonDivisor form, PageOutput out) {
    out.writeByte(form.maxCode() == 0 ? CONSTANT : form.isNarrow() ? NARROW : WIDE);
    out.writeNumber(form.base());
    if (form.maxCode() == 0) {
      return;
    }
    out.writeNumber(form.step());
    out.writeNumber(form.maxCode());
    int count = numbers.size();
    if (form.isNarrow()) {
      CodeSequenceCodec.write(
          form.codesOf(numbers, out.scratch()), count, new CodeRange(0, (int) form.maxCode()), out);
      return;
    }
    int lowBits = lowBitsOf(form.maxCode());
    CodeSequenceCodec.write(
        form.codesOf(numbers.values(), count, lowBits, out.scratch()), count, out);
    int[] low = form.codesOf(numbers.values(), count, 0, out.scratch());
    int mask = -1 >>> -lowBits;
    for (int i = 0; i < count; i++) {
      low[i] &= mask;
    }
    CodeSequenceCodec.write(low, count, out);
  }

  /**
   * The high part of a wide code has all the bits that it can hold, since order and clusters show
   * there. The low part is mostly noise.
   */
  private static int lowBitsOf(long maxCode) {
    return Math.clamp(Long.SIZE - 31L - Long.numberOfLeadingZeros(maxCode), 0, Integer.SIZE);
  }

  static LongVector read(int count, PageInput in, VectorArena arena) {
    int kind = in.readByte(WIDE_RUNS);
    if (kind == WIDE_RUNS) {
      MarkedRows starts = MarkedRows.readStarts(count, in);
      LongVector heads = readCodes(in.readByte(WIDE), starts.count(), in, in.scratch());
      return WideRunCodec.expand(starts, heads, count, in, arena);
    }
    if (kind != DICTIONARY) {
      return readCodes(kind, count, in, arena);
    }
    int size = PageInput.within(in.readNumber(), 1, count);
    LongVector entries = readCodes(in.readByte(WIDE), size, in, in.scratch());
    return entries.gather(CodeSequenceCodec.read(count, size - 1, in, in.scratch()), count, arena);
  }

  /** Reads values into a working array. */
  static long[] readValues(int count, PageInput in) {
    return valuesOf(read(count, in, in.scratch()), in.scratch());
  }

  /** A vector's values, in its own array if it is wide. */
  static long[] valuesOf(LongVector numbers, VectorArena scratch) {
    if (numbers.codes() == null) {
      return numbers.values();
    }
    long[] values = scratch.longs(numbers.size());
    numbers.copyTo(0, values, 0, numbers.size());
    return values;
  }

  private static LongVector readCodes(int kind, int count, PageInput in, VectorArena arena) {
    long base = in.readNumber();
    if (kind == CONSTANT) {
      return LongVector.constant(base, count);
    }
    long step = in.readNumber();
    long maxCode = in.readNumber();
    if (step < 1
        || Math.unsignedMultiplyHigh(step, maxCode) != 0
        || Long.compareUnsigned(step * maxCode, Long.MAX_VALUE - base) > 0) {
      throw PageInput.corrupt("its numbers have more than 64 bits");
    }
    if (kind == NARROW) {
      int most = PageInput.within(maxCode, 1, Integer.MAX_VALUE);
      int[] codes = CodeSequenceCodec.read(count, most, in, arena);
      return LongVector.coded(codes, base, step, most, null, count, arena);
    }
    int lowBits = lowBitsOf(maxCode);
    int[] high = CodeSequenceCodec.read(count, in, in.scratch());
    int[] low = CodeSequenceCodec.read(count, in, in.scratch());
    long[] values = arena.longs(count);
    join(high, low, count, lowBits, base, step, values);
    return CommonDivisor.bounded(values, count, arena);
  }

  private static void join(
      int[] high, int[] low, int count, int lowBits, long base, long step, long[] values) {
    for (int i = 0; i < count; i++) {
      values[i] = base + step * ((high[i] & 0xFFFFFFFFL) << lowBits | (low[i] & 0xFFFFFFFFL));
    }
  }
}
