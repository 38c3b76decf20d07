package io.stowage.columns.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Bit-packs numbers in frames of 512, with frame-of-reference or delta encoding. A frame stores
 * each number's distance from the frame's minimum, in as many bits as the greatest distance needs.
 * If the deltas between neighbours need fewer bits, as in a sorted key, those are packed instead.
 * So an outlier or a jump widens only its own frame. All arithmetic wraps around, so any longs can
 * be encoded.
 */
final class FrameOfReferenceCodec {
  static final int FRAME = 512;

  /** The most bits that one unaligned word is sure to hold. Wider numbers take all 64. */
  private static final int MAX_PACKED_BITS = 56;

  /** This many deltas are sampled before all of a frame's deltas are computed. */
  private static final int SAMPLE = 16;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private FrameOfReferenceCodec() {}

  private record FrameRange(long least, int bits) {
    static FrameRange of(long[] values, int from, int to) {
      long least = values[from];
      long most = least;
      for (int i = from + 1; i < to; i++) {
        least = Math.min(least, values[i]);
        most = Math.max(most, values[i]);
      }
      int bits = Long.SIZE - Long.numberOfLeadingZeros(most - least);
      return new FrameRange(least, bits > MAX_PACKED_BITS ? Long.SIZE : bits);
    }
  }

  static void write(long[] values, int count, BlockEncodeBuffer out) {
    long previous = 0;
    for (int from = 0; from < count; from += FRAME) {
      writeFrame(values, from, Math.min(from + FRAME, count), previous, out);
      previous = values[Math.min(from + FRAME, count) - 1];
    }
  }

  /**
   * A frame starts with its bit width, which is complemented if it holds deltas. Its base is stored
   * relative to the previous frame's last value.
   */
  private static void writeFrame(
      long[] values, int from, int to, long previous, BlockEncodeBuffer out) {
    FrameRange range = FrameRange.of(values, from, to);
    long[] steps = out.steps();
    if (to - from > SAMPLE && stepsOf(values, from, SAMPLE, steps).bits() < range.bits()) {
      FrameRange stepSpan = stepsOf(values, from, to - from - 1, steps);
      if (stepSpan.bits() < range.bits()) {
        out.writeNumber(~stepSpan.bits());
        out.writeNumber(values[from] - previous);
        out.writeNumber(stepSpan.least());
        pack(steps, 0, to - from - 1, stepSpan.least(), stepSpan.bits(), out);
        return;
      }
    }
    out.writeNumber(range.bits());
    out.writeNumber(range.least() - previous);
    pack(values, from, to, range.least(), range.bits(), out);
  }

  static long[] read(int count, BlockByteCursor in) {
    long[] values = new long[count];
    read(values, count, in);
    return values;
  }

  /** Reads into the start of {@code values}. */
  static void read(long[] values, int count, BlockByteCursor in) {
    long previous = 0;
    for (int from = 0; from < count; from += FRAME) {
      int to = Math.min(from + FRAME, count);
      int bits = BlockByteCursor.within(in.readNumber(), ~Long.SIZE, Long.SIZE);
      long base = previous + in.readNumber();
      if (bits < 0) {
        values[from] = base;
        unpack(values, from + 1, to, in.readNumber(), ~bits, in);
        accumulate(values, from, to);
      } else {
        unpack(values, from, to, base, bits, in);
      }
      previous = values[to - 1];
    }
  }

  private static FrameRange stepsOf(long[] values, int from, int count, long[] steps) {
    for (int i = 0; i < count; i++) {
      steps[i] = values[from + i + 1] - values[from + i];
    }
    return FrameRange.of(steps, 0, count);
  }

  private static void accumulate(long[] values, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += values[i];
      values[i] = sum;
    }
  }

  private static void pack(
      long[] values, int from, int to, long least, int bits, BlockEncodeBuffer out) {
    int length = packedLength(to - from, bits);
    byte[] bytes = out.reserve((long) length + Long.BYTES);
    int at = out.position();
    if (bits == Long.SIZE) {
      for (int i = from; i < to; i++) {
        WORDS.set(bytes, at + (i - from) * Long.BYTES, values[i] - least);
      }
    } else if (bits > 0) {
      packNarrow(values, from, to, least, bits, bytes, at);
    }
    out.advance(length);
  }

  /** Puts as many numbers into each store as their width allows. */
  private static void packNarrow(
      long[] values, int from, int to, long least, int bits, byte[] bytes, int at) {
    long pending = 0;
    int held = 0;
    for (int i = from; i < to; ) {
      long word = values[i++] - least;
      int width = bits;
      if (bits <= MAX_PACKED_BITS / 4 && i + 2 < to) {
        word |= (values[i] - least) << bits;
        word |= (values[i + 1] - least) << (2 * bits);
        word |= (values[i + 2] - least) << (3 * bits);
        width = 4 * bits;
        i += 3;
      } else if (bits <= MAX_PACKED_BITS / 2 && i < to) {
        word |= (values[i++] - least) << bits;
        width = 2 * bits;
      }
      pending |= word << held;
      held += width;
      WORDS.set(bytes, at, pending);
      at += held >>> 3;
      pending >>>= held & ~7;
      held &= 7;
    }
  }

  private static void unpack(
      long[] values, int from, int to, long least, int bits, BlockByteCursor in) {
    if (bits == 0) {
      Arrays.fill(values, from, to, least);
      return;
    }
    int length = packedLength(to - from, bits);
    int at = in.take(length);
    byte[] bytes = in.bytes();
    if (bytes.length - at - length < Long.BYTES) {
      // A whole word is read for each number, which would run off the array.
      bytes = Arrays.copyOfRange(bytes, at, at + length + Long.BYTES);
      at = 0;
    }
    unpack(values, from, to, least, bits, bytes, at);
  }

  /** Takes as many numbers from each load as their width allows. */
  private static void unpack(
      long[] values, int from, int to, long least, int bits, byte[] bytes, int at) {
    long mask = -1L >>> (Long.SIZE - bits);
    int i = from;
    int bit = 0;
    if (bits <= MAX_PACKED_BITS / 4) {
      for (; i < to - 3; i += 4, bit += 4 * bits) {
        long word = load(bytes, at, bit);
        values[i] = least + (word & mask);
        values[i + 1] = least + (word >>> bits & mask);
        values[i + 2] = least + (word >>> (2 * bits) & mask);
        values[i + 3] = least + (word >>> (3 * bits) & mask);
      }
    } else if (bits <= MAX_PACKED_BITS / 2) {
      for (; i < to - 1; i += 2, bit += 2 * bits) {
        long word = load(bytes, at, bit);
        values[i] = least + (word & mask);
        values[i + 1] = least + (word >>> bits & mask);
      }
    }
    for (; i < to; i++, bit += bits) {
      values[i] = least + (load(bytes, at, bit) & mask);
    }
  }

  private static long load(byte[] bytes, int at, int bit) {
    return (long) WORDS.get(bytes, at + (bit >>> 3)) >>> (bit & 7);
  }

  private static int packedLength(int count, int bits) {
    return Math.ceilDiv(count * bits, Byte.SIZE);
  }
}
