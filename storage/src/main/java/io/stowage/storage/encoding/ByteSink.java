package io.stowage.storage.encoding;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growing array of bytes, written in little-endian order. */
public final class ByteSink {
  private static final int MAX_BYTES = Integer.MAX_VALUE - 16;

  private byte[] bytes;
  private int size;

  public ByteSink() {
    this(56);
  }

  /** Creates a sink with an initial capacity in bytes. */
  public ByteSink(int capacity) {
    bytes = new byte[capacity + Long.BYTES];
  }

  /**
   * The backing array, of which the first {@link #size} bytes are valid. Any write may replace the
   * array.
   */
  public byte[] array() {
    return bytes;
  }

  public int size() {
    return size;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  public void truncate(int newSize) {
    size = newSize;
  }

  /**
   * Appends {@code count} bytes for the caller to fill, and returns where they start. The caller
   * may also overwrite the eight bytes after them.
   */
  public int claim(int count) {
    if (count > bytes.length - Long.BYTES - size) {
      grow(count);
    }
    size += count;
    return size - count;
  }

  private void grow(int count) {
    int needed = Math.toIntExact((long) size + count + Long.BYTES);
    bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, needed, MAX_BYTES));
  }

  /** As {@link #claim}, for bulk transfers. */
  public ByteBuffer claimBuffer(int count) {
    int at = claim(count);
    return LittleEndianBytes.view(bytes, at, count);
  }

  public void putByte(int value) {
    int at = claim(1);
    bytes[at] = (byte) value;
  }

  public void putInt(int value) {
    int at = claim(Integer.BYTES);
    LittleEndianBytes.putInt(bytes, at, value);
  }

  public void put(byte[] source, int from, int length) {
    int at = claim(length);
    System.arraycopy(source, from, bytes, at, length);
  }

  public void put(byte[] source) {
    put(source, 0, source.length);
  }

  /** Writes an unsigned number with seven bits in each byte. */
  public void putVarint(long value) {
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      putByte((int) rest | 0x80);
    }
    putByte((int) rest);
  }

  public void putSignedVarint(long value) {
    putVarint(value << 1 ^ value >> 63);
  }

  /** Writes the length, and then the bytes. */
  public void putSized(byte[] source) {
    putVarint(source.length);
    put(source);
  }
}
