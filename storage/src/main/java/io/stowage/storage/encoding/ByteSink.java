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

  /** With room for so many bytes to begin with. */
  public ByteSink(int capacity) {
    bytes = new byte[capacity + Long.BYTES];
  }

  /** The first {@link #size} bytes count. Any write may replace the array. */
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
   * Adds {@code count} bytes for the caller to fill, and returns where they start. A word's worth
   * after them may be scribbled on.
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
    return Words.view(bytes, at, count);
  }

  public void putByte(int value) {
    int at = claim(1);
    bytes[at] = (byte) value;
  }

  public void putInt(int value) {
    int at = claim(Integer.BYTES);
    Words.putInt(bytes, at, value);
  }

  public void put(byte[] source, int from, int length) {
    int at = claim(length);
    System.arraycopy(source, from, bytes, at, length);
  }

  public void put(byte[] source) {
    put(source, 0, source.length);
  }

  /** Unsigned, seven bits to a byte. */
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

  /** A length, then the bytes. */
  public void putSized(byte[] source) {
    putVarint(source.length);
    put(source);
  }
}
