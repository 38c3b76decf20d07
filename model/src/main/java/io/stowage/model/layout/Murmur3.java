package io.stowage.model.layout;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The 32-bit MurmurHash3 for x86 with a seed of zero, which Iceberg's specification prescribes for
 * buckets. It is written out because the model depends on no library.
 */
public final class Murmur3 {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private Murmur3() {}

  /** The hash of a number's eight bytes, the least significant first. */
  public static int of(long value) {
    return finish(add(add(0, (int) value), (int) (value >>> Integer.SIZE)), Long.BYTES);
  }

  public static int of(byte[] bytes) {
    return of(bytes, 0, bytes.length);
  }

  public static int of(byte[] bytes, int from, int to) {
    int hash = 0;
    int at = from;
    for (; at + Integer.BYTES <= to; at += Integer.BYTES) {
      hash = add(hash, (int) WORDS.get(bytes, at));
    }
    int tail = 0;
    for (int shift = 0; at < to; at++, shift += Byte.SIZE) {
      tail |= (bytes[at] & 0xFF) << shift;
    }
    return finish(hash ^ scramble(tail), to - from);
  }

  private static int add(int hash, int word) {
    return Integer.rotateLeft(hash ^ scramble(word), 13) * 5 + 0xE6546B64;
  }

  private static int scramble(int word) {
    return Integer.rotateLeft(word * 0xCC9E2D51, 15) * 0x1B873593;
  }

  private static int finish(int hash, int length) {
    int mixed = hash ^ length;
    mixed = (mixed ^ (mixed >>> 16)) * 0x85EBCA6B;
    mixed = (mixed ^ (mixed >>> 13)) * 0xC2B2AE35;
    return mixed ^ (mixed >>> 16);
  }
}
