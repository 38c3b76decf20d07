package io.stowage.columns.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Numbers as distances from their least, each in as many bits as the greatest distance needs. If
 * the steps from one to the next need fewer, as in a sorted key, those are packed instead. All
 * arithmetic wraps, so any longs will do.
 */
final class PackedLongs {
  /** The most bits that one unaligned word is sure to hold. Wider numbers take all 64. */
  private static final int MAX_PACKED_BITS = 56;

  /** So many steps are looked at before all are. */
  private static final int SAMPLE = 32;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PackedLongs() {}

  private record Span(long least, int bits) {
    static Span of(long[] values, int count) {
      long least = values[0];
      long most = least;
      for (int i = 1; i < count; i++) {
        least = Math.min(least, values[i]);
        most = Math.max(most, values[i]);
      }
      int bits = Long.SIZE - Long.numberOfLeadingZeros(most - least);
      return new Span(least, bits > MAX_PACKED_BITS ? Long.SIZE : bits);
    }
  }

  static void write(long[] values, int count, BlockWriter out) {
    if (count == 0) {
      return;
    }
    Span span = Span.of(values, count);
    if (count > SAMPLE && Span.of(steps(values, SAMPLE), SAMPLE).bits() < span.bits()) {
      long[] steps = steps(values, count - 1);
      Span stepSpan = Span.of(steps, steps.length);
      if (stepSpan.bits() < span.bits()) {
        out.writeFlag(true);
        out.writeNumber(values[0]);
        pack(steps, steps.length, stepSpan, out);
        return;
      }
    }
    out.writeFlag(false);
    pack(values, count, span, out);
  }

  static long[] read(int count, BlockReader in) {
    long[] values = new long[count];
    if (count == 0) {
      return values;
    }
    if (in.readFlag()) {
      long sum = in.readNumber();
      unpack(values, 1, in);
      for (int i = 0; i < count; i++) {
        sum += values[i];
        values[i] = sum;
      }
    } else {
      unpack(values, 0, in);
    }
    return values;
  }

  private static long[] steps(long[] values, int count) {
    long[] steps = new long[count];
    for (int i = 0; i < count; i++) {
      steps[i] = values[i + 1] - values[i];
    }
    return steps;
  }

  private static void pack(long[] values, int count, Span span, BlockWriter out) {
    long least = span.least();
    int bits = span.bits();
    out.writeNumber(least);
    out.writeNumber(bits);
    int length = packedLength(count, bits);
    byte[] bytes = out.reserve((long) length + Long.BYTES);
    int at = out.position();
    if (bits == Long.SIZE) {
      for (int i = 0; i < count; i++) {
        WORDS.set(bytes, at + i * Long.BYTES, values[i] - least);
      }
    } else if (bits > 0) {
      long pending = 0;
      int held = 0;
      for (int i = 0; i < count; i++) {
        pending |= (values[i] - least) << held;
        held += bits;
        WORDS.set(bytes, at, pending);
        at += held >>> 3;
        pending >>>= held & ~7;
        held &= 7;
      }
    }
    out.advance(length);
  }

  private static void unpack(long[] values, int first, BlockReader in) {
    long least = in.readNumber();
    int bits = in.readCount(Long.SIZE);
    if (bits == 0) {
      Arrays.fill(values, first, values.length, least);
      return;
    }
    int count = values.length - first;
    int at = in.take(packedLength(count, bits));
    byte[] bytes = in.bytes();
    long mask = -1L >>> (Long.SIZE - bits);
    // A whole word is read for each number, until that would run off the array.
    int whole = Math.clamp(Byte.SIZE * ((long) bytes.length - at - Long.BYTES) / bits, 0, count);
    for (int i = 0, bit = 0; i < whole; i++, bit += bits) {
      values[first + i] = least + ((long) WORDS.get(bytes, at + (bit >>> 3)) >>> (bit & 7) & mask);
    }
    for (int i = whole, bit = whole * bits; i < count; i++, bit += bits) {
      values[first + i] = least + (lastWord(bytes, at + (bit >>> 3)) >>> (bit & 7) & mask);
    }
  }

  private static long lastWord(byte[] bytes, int at) {
    long word = 0;
    for (int i = Math.min(bytes.length - at, Long.BYTES) - 1; i >= 0; i--) {
      word = word << Byte.SIZE | (bytes[at + i] & 0xFF);
    }
    return word;
  }

  private static int packedLength(int count, int bits) {
    return Math.ceilDiv(count * bits, Byte.SIZE);
  }
}
