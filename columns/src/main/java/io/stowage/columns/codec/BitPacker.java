package io.stowage.columns.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Packs numbers into a fixed number of bits each, the first in the lowest bits. Eight numbers fill
 * whole bytes, so the loops take eight at a time, in as few loads and stores as their width allows.
 */
final class BitPacker {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private BitPacker() {}

  static long load(byte[] bytes, int at) {
    return (long) WORDS.get(bytes, at);
  }

  static void store(byte[] bytes, int at, long word) {
    WORDS.set(bytes, at, word);
  }

  /** The bits that an unsigned number needs. */
  static int widthOf(int unsigned) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(unsigned);
  }

  /** Packs the low {@code width} bits of each number's distance from {@code base}. */
  static void pack(int[] values, int from, int to, int base, int width, PageOutput out) {
    if (width == 0 || from == to) {
      return;
    }
    int length = Math.ceilDiv((to - from) * width, Byte.SIZE);
    byte[] bytes = out.reserve(length);
    int at = out.position();
    out.advance(length);
    int groups = (to - from) / 8;
    if (width <= 16) {
      packFours(values, from, groups, base, width, bytes, at);
    } else if (width <= 30) {
      packPairs(values, from, groups, base, width, bytes, at);
    } else {
      groups = 0;
    }
    packSingly(values, from + 8 * groups, to, base, width, bytes, at + groups * width);
  }

  private static void packFours(
      int[] values, int from, int groups, int base, int width, byte[] bytes, int at) {
    int mask = (1 << width) - 1;
    int half = width / 2;
    int odd = 4 * (width & 1);
    for (int i = from; i < from + 8 * groups; i += 8, at += width) {
      long first =
          pair(values, i, base, mask, width)
              | pair(values, i + 2, base, mask, width) << (2 * width);
      long second =
          pair(values, i + 4, base, mask, width)
              | pair(values, i + 6, base, mask, width) << (2 * width);
      store(bytes, at, first);
      store(bytes, at + half, second << odd | first >>> (4 * half) >>> (4 * half));
    }
  }

  private static void packPairs(
      int[] values, int from, int groups, int base, int width, byte[] bytes, int at) {
    int mask = (1 << width) - 1;
    long pending = 0;
    int held = 0;
    for (int i = from; i < from + 8 * groups; i += 2) {
      pending |= pair(values, i, base, mask, width) << held;
      held += 2 * width;
      store(bytes, at, pending);
      at += held >>> 3;
      pending = pending >>> Byte.SIZE >>> ((held & ~7) - Byte.SIZE);
      held &= 7;
    }
  }

  private static long pair(int[] values, int at, int base, int mask, int width) {
    return ((values[at] - base) & mask) | (long) ((values[at + 1] - base) & mask) << width;
  }

  private static void packSingly(
      int[] values, int from, int to, int base, int width, byte[] bytes, int at) {
    long mask = (1L << width) - 1;
    long pending = 0;
    int held = 0;
    for (int i = from; i < to; i++) {
      pending |= ((values[i] - base) & mask) << held;
      held += width;
      store(bytes, at, pending);
      at += held >>> 3;
      pending >>>= held & ~7;
      held &= 7;
    }
  }

  static void unpack(int[] values, int from, int to, int base, int width, PageInput in) {
    if (width == 0 || from == to) {
      Arrays.fill(values, from, to, base);
      return;
    }
    int at = in.take(Math.ceilDiv((to - from) * width, Byte.SIZE));
    byte[] bytes = in.bytes();
    int groups = (to - from) / 8;
    if (width <= 16) {
      unpackFours(values, from, groups, base, width, bytes, at);
    } else if (width <= 30) {
      unpackPairs(values, from, groups, base, width, bytes, at);
    } else {
      groups = 0;
    }
    int mask = -1 >>> -width;
    for (int i = from + 8 * groups, bit = 8 * groups * width; i < to; i++, bit += width) {
      values[i] = base + ((int) (load(bytes, at + (bit >>> 3)) >>> (bit & 7)) & mask);
    }
  }

  private static void unpackFours(
      int[] values, int from, int groups, int base, int width, byte[] bytes, int at) {
    int mask = (1 << width) - 1;
    int half = width / 2;
    int odd = 4 * (width & 1);
    for (int i = from; i < from + 8 * groups; i += 8, at += width) {
      long first = load(bytes, at);
      long second = load(bytes, at + half) >>> odd;
      values[i] = base + ((int) first & mask);
      first >>>= width;
      values[i + 1] = base + ((int) first & mask);
      first >>>= width;
      values[i + 2] = base + ((int) first & mask);
      values[i + 3] = base + ((int) (first >>> width) & mask);
      values[i + 4] = base + ((int) second & mask);
      second >>>= width;
      values[i + 5] = base + ((int) second & mask);
      second >>>= width;
      values[i + 6] = base + ((int) second & mask);
      values[i + 7] = base + ((int) (second >>> width) & mask);
    }
  }

  private static void unpackPairs(
      int[] values, int from, int groups, int base, int width, byte[] bytes, int at) {
    int mask = (1 << width) - 1;
    for (int i = from, bit = 0; i < from + 8 * groups; i += 2, bit += 2 * width) {
      long pair = load(bytes, at + (bit >>> 3)) >>> (bit & 7);
      values[i] = base + ((int) pair & mask);
      values[i + 1] = base + ((int) (pair >>> width) & mask);
    }
  }
}
