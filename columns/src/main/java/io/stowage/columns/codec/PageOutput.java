package io.stowage.columns.codec;

import io.stowage.columns.vector.VectorArena;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that are being encoded, and the encoders' working arrays. Each thread reuses one for
 * all its pages, because filling an array that is in the processor's cache costs a third of filling
 * a new one.
 */
final class PageOutput implements AutoCloseable {
  private static final int MAX_BYTES = Integer.MAX_VALUE - 16;

  /** No memory pool accounts for a thread's output, so one that has outgrown this is discarded. */
  private static final int MOST_KEPT_BYTES = 512 << 10;

  private static final ThreadLocal<PageOutput> OF_THREAD = ThreadLocal.withInitial(PageOutput::new);

  private final VectorArena scratch = VectorArena.reusing();
  private CodingLevel level = CodingLevel.FAST;
  private byte[] bytes = new byte[1024];
  private int position;
  private @Nullable EncodingHistory history;

  private PageOutput() {}

  /** Returns this thread's output, emptied. */
  static PageOutput acquire(CodingLevel level) {
    PageOutput out = OF_THREAD.get();
    out.position = 0;
    out.level = level;
    return out;
  }

  @Override
  public void close() {
    history = null;
    scratch.recycle();
    if (bytes.length > MOST_KEPT_BYTES) {
      OF_THREAD.remove();
    }
  }

  void follow(EncodingHistory earlierPages) {
    history = earlierPages;
  }

  @Nullable EncodingHistory history() {
    return history;
  }

  CodingLevel level() {
    return level;
  }

  boolean allows(CodingLevel effort) {
    return level.includes(effort);
  }

  /** Lends working arrays until the page is done. */
  VectorArena scratch() {
    return scratch;
  }

  int position() {
    return position;
  }

  /** Returns the buffer, with room for {@code count} bytes and a word at {@link #position}. */
  byte[] reserve(long count) {
    long needed = position + count + Long.BYTES;
    if (needed > bytes.length) {
      grow(needed);
    }
    return bytes;
  }

  private void grow(long needed) {
    if (needed > MAX_BYTES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a block of rows would exceed 2 GB; use shorter values");
    }
    bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, (int) needed, MAX_BYTES));
  }

  void advance(int count) {
    position += count;
  }

  /** Takes back all that was written from {@code start} on. */
  void rewind(int start) {
    position = start;
  }

  /** Of two encodings of the same values, which begin at these positions, keeps the shorter. */
  void keepShorter(int first, int second) {
    int length = position - second;
    if (length < second - first) {
      System.arraycopy(bytes, second, bytes, first, length);
      position = first + length;
    } else {
      position = second;
    }
  }

  void writeByte(int value) {
    reserve(1)[position++] = (byte) value;
  }

  void writeFlag(boolean flag) {
    writeByte(flag ? 1 : 0);
  }

  /**
   * Writes a zigzag varint: seven bits a byte, with the sign in the lowest bit so that small
   * numbers are short.
   */
  void writeNumber(long number) {
    byte[] buffer = reserve(10);
    long rest = number << 1 ^ number >> 63;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      buffer[position++] = (byte) (rest | 0x80);
    }
    buffer[position++] = (byte) rest;
  }

  void writeBytes(byte[] source, int from, int length) {
    System.arraycopy(source, from, reserve(length), position, length);
    position += length;
  }

  byte[] toArray() {
    return Arrays.copyOf(bytes, position);
  }
}
