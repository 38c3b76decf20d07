package io.stowage.model.type;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The bytes that may mean something in delimited text: two of a dialect's choosing, and all up to
 * the carriage return. They are looked for eight at a time, since most bytes are none of them.
 */
public final class Marks {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long TOPS = 0x8080808080808080L;
  private static final int CONTROLS = '\r' + 1;

  private final long firsts;
  private final long seconds;

  public Marks(char first, char second) {
    this.firsts = ONES * (first & 0xFF);
    this.seconds = ONES * (second & 0xFF);
  }

  /** Where the first mark from {@code from} on is, or {@code to} if there is none before that. */
  public int find(byte[] bytes, int from, int to) {
    int at = from;
    for (; at < to && at <= bytes.length - Long.BYTES; at += Long.BYTES) {
      long found = marksIn((long) WORDS.get(bytes, at));
      if (found != 0) {
        return Math.min(to, at + Long.numberOfTrailingZeros(found) / Byte.SIZE);
      }
    }
    while (at < to && (marksIn(bytes[at]) & 0x80) == 0) {
      at++;
    }
    return Math.min(at, to);
  }

  /** The top bit of the lowest byte that is a mark. Those of the bytes above it mean nothing. */
  private long marksIn(long word) {
    return (below(word, CONTROLS) | below(word ^ firsts, 1) | below(word ^ seconds, 1)) & TOPS;
  }

  private static long below(long word, int limit) {
    return (word - ONES * limit) & ~word;
  }
}
