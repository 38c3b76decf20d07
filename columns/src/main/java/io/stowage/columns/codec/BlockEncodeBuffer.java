package io.stowage.columns.codec;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Arrays;

/**
 * The output buffer of a block that is being encoded, and the working arrays of the encoders. Each
 * thread reuses one writer for all its blocks, because filling an array that is in the processor's
 * cache costs a third of filling a new one.
 */
final class BlockEncodeBuffer {
  private static final int MAX_BYTES = Integer.MAX_VALUE - 16;

  /**
   * No memory pool accounts for a thread's writer, so one that has grown beyond this size is
   * discarded.
   */
  private static final int MOST_KEPT_BYTES = 512 << 10;

  private static final ThreadLocal<BlockEncodeBuffer> OF_THREAD =
      ThreadLocal.withInitial(BlockEncodeBuffer::new);

  private final long[] steps = new long[FrameOfReferenceCodec.FRAME];
  private long[] numbers = new long[0];
  private long[] quotients = new long[0];
  private boolean[] flags = new boolean[0];
  private byte[] bytes = new byte[1024];
  private int position;

  private BlockEncodeBuffer() {}

  /** Returns this thread's writer, emptied. Call {@link #release} when the block is done. */
  static BlockEncodeBuffer acquire() {
    BlockEncodeBuffer writer = OF_THREAD.get();
    writer.position = 0;
    return writer;
  }

  void release() {
    long words = (long) numbers.length + quotients.length;
    if (bytes.length + Long.BYTES * words > MOST_KEPT_BYTES) {
      OF_THREAD.remove();
    }
  }

  /** A working array for the deltas of one frame. */
  long[] steps() {
    return steps;
  }

  /**
   * A working array for a column's numbers. Asking again for as many or fewer returns the same
   * array.
   */
  long[] numbers(int count) {
    numbers = numbers.length < count ? new long[count] : numbers;
    return numbers;
  }

  long[] quotients(int count) {
    quotients = quotients.length < count ? new long[count] : quotients;
    return quotients;
  }

  boolean[] flags(int count) {
    flags = flags.length < count ? new boolean[count] : flags;
    return flags;
  }

  int position() {
    return position;
  }

  /** Returns the buffer, after making room for {@code count} bytes at {@link #position}. */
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
