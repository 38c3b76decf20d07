package io.stowage.columns.codec;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Arrays;

/** The growing bytes of a block. */
final class BlockWriter {
  private static final int MAX_BYTES = Integer.MAX_VALUE - 16;

  private byte[] bytes;
  private int position;

  BlockWriter(long capacity) {
    bytes = new byte[(int) Math.min(capacity, MAX_BYTES)];
  }

  int position() {
    return position;
  }

  /** The buffer, with room for so many bytes at {@link #position}. */
  byte[] reserve(long count) {
    long needed = position + count;
    if (needed > MAX_BYTES) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a block of rows would exceed 2 GB; use shorter values");
    }
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, (int) needed, MAX_BYTES));
    }
    return bytes;
  }

  void advance(int count) {
    position += count;
  }

  void writeFlag(boolean flag) {
    writeNumber(flag ? 1 : 0);
  }

  /** Seven bits a byte, with the sign moved to the bottom so that small numbers are short. */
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
