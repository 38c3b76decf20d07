package io.stowage.model.type;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Finds the special bytes in delimited text such as CSV: two characters that the format chooses,
 * and all control characters up to the carriage return. It tests eight bytes at a time, since most
 * bytes are ordinary.
 */
public final class DelimiterFinder {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long TOPS = 0x8080808080808080L;
  private static final int CONTROLS = '\r' + 1;

  private final long firsts;
  private final long seconds;

  public DelimiterFinder(char first, char second) {
    this.firsts = ONES * (first & 0xFF);
    this.seconds = ONES * (second & 0xFF);
  }

  /**
   * The position of the first special byte at or after {@code from}, or {@code to} if there is none
   * before that.
   */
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

  /**
   * Sets the top bit of the lowest special byte of the word. The bits of higher bytes are
   * meaningless.
   */
  private long marksIn(long word) {
    return (below(word, CONTROLS) | below(word ^ firsts, 1) | below(word ^ seconds, 1)) & TOPS;
  }

  private static long below(long word, int limit) {
    return (word - ONES * limit) & ~word;
  }
}
