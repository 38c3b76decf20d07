package io.stowage.columns.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Bit-packs whole frames so that the compiler can use vector instructions, which makes it three to
 * four times as fast as {@link BitPacker}. The n-th codes of all frames are packed one after the
 * other into the n-th of 256 lanes, and the lanes' 32-bit words are interleaved. One shift and one
 * mask then serve a whole frame. With frames of 12, 11 and 13 bits:
 *
 * <pre>
 *   row 0, word n   bits 0-11: frame 0's n-th code;  12-22: frame 1's;  23-31: frame 2's low 9
 *   row 1, word n   bits 0-3: frame 2's high 4
 * </pre>
 *
 * <p>A last row that is not full is bit-packed in its turn, so no bit is wasted.
 */
final class LanePacker {
  static final int LANES = 256;

  private static final int ROW_BYTES = LANES * Integer.BYTES;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private LanePacker() {}

  /** Packs the low bits of each value's distance from its frame's base. */
  static void pack(int[] values, int frames, int[] bases, int[] widths, PageOutput out) {
    int bits = sum(widths, frames);
    int length = Math.ceilDiv(bits, Integer.SIZE) * ROW_BYTES;
    byte[] bytes = out.reserve(length);
    int start = out.position();
    Arrays.fill(bytes, start, start + length, (byte) 0);
    for (int frame = 0, bit = 0; frame < frames; bit += widths[frame++]) {
      int width = widths[frame];
      int at = start + bit / Integer.SIZE * ROW_BYTES;
      int shift = bit % Integer.SIZE;
      long place = ((1L << width) - 1) << shift;
      for (; place != 0; place >>>= Integer.SIZE, at += ROW_BYTES) {
        deposit(values, frame * LANES, LANES, bases[frame], shift, (int) place, bytes, at);
      }
    }
    out.advance(bits / Integer.SIZE * ROW_BYTES);
    if (bits % Integer.SIZE > 0) {
      int[] lastRow = out.scratch().ints(LANES);
      extract(bytes, out.position(), 0, -1, 0, lastRow, 0, LANES);
      BitPacker.pack(lastRow, 0, LANES, 0, bits % Integer.SIZE, out);
    }
  }

  static void unpack(int[] values, int frames, int[] bases, int[] widths, PageInput in) {
    int bits = sum(widths, frames);
    int fullBits = bits & -Integer.SIZE;
    int start = in.take((long) fullBits / Integer.SIZE * ROW_BYTES);
    byte[] bytes = in.bytes();
    byte[] lastRow = new byte[bits == fullBits ? 0 : ROW_BYTES];
    if (bits > fullBits) {
      BitPacker.unpack(values, 0, LANES, 0, bits - fullBits, in);
      deposit(values, 0, LANES, 0, 0, -1, lastRow, 0);
    }
    for (int frame = 0, bit = 0; frame < frames; bit += widths[frame++]) {
      int width = widths[frame];
      int from = frame * LANES;
      int at = start + bit / Integer.SIZE * ROW_BYTES;
      int shift = bit % Integer.SIZE;
      int mask = -1 >>> -width;
      if (width == 0) {
        Arrays.fill(values, from, from + LANES, bases[frame]);
      } else if (bit >= fullBits) {
        extract(lastRow, 0, shift, mask, bases[frame], values, from, LANES);
      } else if (shift + width <= Integer.SIZE) {
        extract(bytes, at, shift, mask, bases[frame], values, from, LANES);
      } else if (bit + width <= fullBits) {
        extractAcross(
            bytes, at, bytes, at + ROW_BYTES, shift, mask, bases[frame], values, from, LANES);
      } else {
        extractAcross(bytes, at, lastRow, 0, shift, mask, bases[frame], values, from, LANES);
      }
    }
  }

  private static int sum(int[] widths, int frames) {
    int bits = 0;
    for (int frame = 0; frame < frames; frame++) {
      bits += widths[frame];
    }
    return bits;
  }

  /** A rotation puts a code's low bits in their place in one row, and the rest in the next. */
  private static void deposit(
      int[] values, int from, int lanes, int base, int shift, int place, byte[] row, int at) {
    for (int lane = 0; lane < lanes; lane++) {
      int word = (int) INTS.get(row, at + Integer.BYTES * lane);
      INTS.set(
          row,
          at + Integer.BYTES * lane,
          word | (Integer.rotateLeft(values[from + lane] - base, shift) & place));
    }
  }

  private static void extract(
      byte[] row, int at, int shift, int mask, int base, int[] values, int from, int lanes) {
    for (int lane = 0; lane < lanes; lane++) {
      values[from + lane] =
          base + (((int) INTS.get(row, at + Integer.BYTES * lane) >>> shift) & mask);
    }
  }

  private static void extractAcross(
      byte[] row,
      int at,
      byte[] next,
      int nextAt,
      int shift,
      int mask,
      int base,
      int[] values,
      int from,
      int lanes) {
    for (int lane = 0; lane < lanes; lane++) {
      int low = (int) INTS.get(row, at + Integer.BYTES * lane) >>> shift;
      int high = (int) INTS.get(next, nextAt + Integer.BYTES * lane) << -shift;
      values[from + lane] = base + ((low | high) & mask);
    }
  }
}
