package io.stowage.model.limit;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The bytes of one value while it is written. It fails rather than outgrow the largest row. */
public final class ValueBuffer {
  private final String what;
  private byte[] bytes = new byte[64];
  private int size;

  /** {@code what} names the value in that error, as in "an array". */
  public ValueBuffer(String what) {
    this.what = what;
  }

  public byte[] bytes() {
    return bytes;
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  public void put(int octet) {
    reserve(1);
    bytes[size++] = (byte) octet;
  }

  public void put(byte[] source, int from, int to) {
    reserve(to - from);
    System.arraycopy(source, from, bytes, size, to - from);
    size += to - from;
  }

  public void put(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    put(utf8, 0, utf8.length);
  }

  /** The lowest bytes of a number, the highest of them first. */
  public void putBigEndian(long number, int length) {
    reserve(length);
    for (int shift = Byte.SIZE * (length - 1); shift >= 0; shift -= Byte.SIZE) {
      bytes[size++] = (byte) (number >> shift);
    }
  }

  @Override
  public String toString() {
    return new String(bytes, 0, size, StandardCharsets.UTF_8);
  }

  private void reserve(int more) {
    if (more > bytes.length - size) {
      grow((long) size + more);
    }
  }

  private void grow(long needed) {
    RowSizeAndCancellationGuard guard = RowSizeAndCancellationGuard.current();
    if (needed > guard.rowBytes()) {
      throw guard.exceededBy(what);
    }
    bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, (int) needed, guard.rowBytes()));
  }
}
