package io.stowage.columns.row;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and writes text eight bytes at a time. A chunk's first byte is its lowest. */
public final class TextChunks {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private TextChunks() {}

  /** The eight bytes at {@code from}, with zeros in place of those at or after {@code end}. */
  public static long read(byte[] bytes, int from, int end) {
    int halfBits = 4 * Math.max(0, Math.min(end - from, Long.BYTES));
    if (from <= bytes.length - Long.BYTES) {
      return (long) LONGS.get(bytes, from) & ~(-1L << halfBits << halfBits);
    }
    long chunk = 0;
    for (int at = end - 1; at >= from; at--) {
      chunk = chunk << Byte.SIZE | (bytes[at] & 0xFF);
    }
    return chunk;
  }

  public static void write(byte[] bytes, int at, long chunk) {
    LONGS.set(bytes, at, chunk);
  }
}
