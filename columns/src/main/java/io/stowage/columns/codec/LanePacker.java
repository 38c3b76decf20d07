package io.stowage.columns.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Bit-packs numbers so that the compiler can use vector instructions, which makes it four times as
 * fast as {@link BitPacker}. The numbers are cut into quarters. The n-th numbers of all quarters
 * are packed one after the other into the n-th lane, and the lanes' 32-bit words are interleaved.
 * One shift and one mask then serve a whole quarter. With 11 bits:
 *
 * <pre>
 *   row 0, word n   bits 0-10: quarter 0's n-th number;  11-21: quarter 1's;  22-31: quarter 2's low 10
 *   row 1, word n   bit 0: quarter 2's high bit;  1-11: quarter 3's
 * </pre>
 *
 * <p>A last row that is not full is packed in its turn, here with 12 bits, so no bit is wasted.
 */
final class LanePacker {
  /**
   * Entering and leaving a vectorized loop costs as much as packing half as many numbers singly.
   */
  private static final int FEWEST_LANES = 80;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private LanePacker() {}

  static void store(byte[] bytes, int at, int word) {
    INTS.set(bytes, at, word);
  }

  private static int load(byte[] bytes, int at) {
    return (int) INTS.get(bytes, at);
  }

  /** Halves fill whole rows at the width that a second last row has. */
  private static int partsOf(int width) {
    return width % Short.SIZE == 0 ? 2 : 4;
  }

  /** Packs the low bits of each value's distance from the base. */
  static void pack(int[] values, int count, int base, int width, PageOutput out) {
    int parts = partsOf(width);
    int lanes = count / parts;
    if (lanes < FEWEST_LANES || width == 0) {
      BitPacker.pack(values, 0, count, base, width, out);
      return;
    }
    int rowBytes = Integer.BYTES * lanes;
    int bits = parts * width;
    int length = Math.ceilDiv(bits, Integer.SIZE) * rowBytes;
    byte[] bytes = out.reserve(length);
    int start = out.position();
    Arrays.fill(bytes, start, start + length, (byte) 0);
    for (int part = 0; part < parts; part++) {
      int at = start + part * width / Integer.SIZE * rowBytes;
      int shift = part * width % Integer.SIZE;
      long place = ((1L << width) - 1) << shift;
      for (; place != 0; place >>>= Integer.SIZE, at += rowBytes) {
        deposit(values, part * lanes, lanes, base, shift, (int) place, bytes, at);
      }
    }
    out.advance(bits / Integer.SIZE * rowBytes);
    if (bits % Integer.SIZE > 0) {
      int[] lastRow = out.scratch().ints(lanes);
      extract(bytes, out.position(), 0, -1, 0, lastRow, 0, lanes);
      pack(lastRow, lanes, 0, bits % Integer.SIZE, out);
    }
    BitPacker.pack(values, parts * lanes, count, base, width, out);
  }

  static void unpack(int[] values, int count, int base, int width, PageInput in) {
    int parts = partsOf(width);
    int lanes = count / parts;
    if (lanes < FEWEST_LANES || width == 0) {
      BitPacker.unpack(values, 0, count, base, width, in);
      return;
    }
    int rowBytes = Integer.BYTES * lanes;
    int fullBits = (parts * width) & -Integer.SIZE;
    int start = in.take((long) fullBits / Integer.SIZE * rowBytes);
    byte[] bytes = in.bytes();
    byte[] lastRow = bytes;
    if (parts * width > fullBits) {
      unpack(values, lanes, 0, parts * width - fullBits, in);
      lastRow = in.spareBytes(rowBytes);
      copy(values, lanes, lastRow);
    }
    int mask = -1 >>> -width;
    for (int part = 0; part < parts; part++) {
      int bit = part * width;
      int from = part * lanes;
      int at = start + bit / Integer.SIZE * rowBytes;
      int shift = bit % Integer.SIZE;
      if (bit >= fullBits) {
        extract(lastRow, 0, shift, mask, base, values, from, lanes);
      } else if (shift + width <= Integer.SIZE) {
        extract(bytes, at, shift, mask, base, values, from, lanes);
      } else if (bit + width <= fullBits) {
        extractAcross(bytes, at, bytes, at + rowBytes, shift, mask, base, values, from, lanes);
      } else {
        extractAcross(bytes, at, lastRow, 0, shift, mask, base, values, from, lanes);
      }
    }
    BitPacker.unpack(values, parts * lanes, count, base, width, in);
  }

  /** The compiler does not vectorize a loop between two int arrays, which might overlap. */
  private static void copy(int[] values, int lanes, byte[] row) {
    for (int lane = 0; lane < lanes; lane++) {
      store(row, Integer.BYTES * lane, values[lane]);
    }
  }

  /** A rotation puts a number's low bits in their place in one row, and the rest in the next. */
  private static void deposit(
      int[] values, int from, int lanes, int base, int shift, int place, byte[] row, int at) {
    for (int lane = 0; lane < lanes; lane++) {
      int word = load(row, at + Integer.BYTES * lane);
      store(
          row,
          at + Integer.BYTES * lane,
          word | (Integer.rotateLeft(values[from + lane] - base, shift) & place));
    }
  }

  private static void extract(
      byte[] row, int at, int shift, int mask, int base, int[] values, int from, int lanes) {
    for (int lane = 0; lane < lanes; lane++) {
      values[from + lane] = base + ((load(row, at + Integer.BYTES * lane) >>> shift) & mask);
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
      int low = load(row, at + Integer.BYTES * lane) >>> shift;
      int high = load(next, nextAt + Integer.BYTES * lane) << -shift;
      values[from + lane] = base + ((low | high) & mask);
    }
  }
}
