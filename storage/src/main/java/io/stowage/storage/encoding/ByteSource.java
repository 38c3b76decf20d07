package io.stowage.storage.encoding;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads what a {@link ByteSink} wrote. The bytes have already passed a checksum, so nothing is
 * validated here.
 */
public final class ByteSource {
  /** Decoders load whole words, so the array must go on this far beyond the last byte read. */
  public static final int SLACK = Long.BYTES;

  private final byte[] bytes;
  private int position;

  public ByteSource(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  /** Passes over {@code count} bytes, and returns where they start. */
  public int skip(int count) {
    position += count;
    return position - count;
  }

  /** As {@link #skip}, for bulk transfers. */
  public ByteBuffer takeBuffer(int count) {
    return LittleEndianBytes.view(bytes, skip(count), count);
  }

  public int takeByte() {
    return bytes[position++] & 0xFF;
  }

  public int takeInt() {
    return LittleEndianBytes.getInt(bytes, skip(Integer.BYTES));
  }

  public long takeVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** A varint that was written from an int. */
  public int takeCount() {
    return (int) takeVarint();
  }

  public long takeSignedVarint() {
    long zigzag = takeVarint();
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  public byte[] takeSized() {
    int length = takeCount();
    int from = skip(length);
    return Arrays.copyOfRange(bytes, from, from + length);
  }
}
