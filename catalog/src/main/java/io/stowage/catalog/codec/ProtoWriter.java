package io.stowage.catalog.codec;

import com.google.protobuf.CodedOutputStream;
import java.util.Arrays;

/**
 * Writes protobuf's wire format in one pass: a length is filled in once its contents are known.
 * Beyond its limit it stores nothing more, and only counts.
 */
final class ProtoWriter {
  private static final int WIRE_TYPE_BITS = 3;

  private final int limit;
  private byte[] bytes;
  private long position;

  ProtoWriter(int capacity, int limit) {
    this.limit = limit;
    bytes = new byte[capacity];
  }

  static int tag(int field, int wireType) {
    return field << WIRE_TYPE_BITS | wireType;
  }

  long position() {
    return position;
  }

  /** Takes back what was written since. */
  void rewindTo(long earlier) {
    position = earlier;
  }

  /** The caller must know that the limit was enough. */
  byte[] toBytes() {
    return position == bytes.length ? bytes : Arrays.copyOf(bytes, (int) position);
  }

  void varint(long value) {
    int size = CodedOutputStream.computeUInt64SizeNoTag(value);
    if (advance(size)) {
      putVarint((int) position - size, value);
    }
  }

  /** The lowest bytes of a number, the least significant first. */
  void fixed(long value, int width) {
    if (advance(width)) {
      for (int i = 0; i < width; i++) {
        bytes[(int) position - width + i] = (byte) (value >>> (Byte.SIZE * i));
      }
    }
  }

  boolean onlyCounts() {
    return position > limit;
  }

  /** Counts bytes that are not made, since they would not be stored. */
  void skip(int count) {
    position += count;
  }

  void delimited(byte[] value) {
    varint(value.length);
    if (advance(value.length)) {
      System.arraycopy(value, 0, bytes, (int) position - value.length, value.length);
    }
  }

  /** Leaves room for a short length. Returns the argument for {@link #endDelimited}. */
  long startDelimited() {
    var _ = advance(1);
    return position;
  }

  /** Returns whether anything was written since the start. */
  boolean endDelimited(long start) {
    long length = position - start;
    int shift = CodedOutputStream.computeUInt64SizeNoTag(length) - 1;
    if (advance(shift)) {
      if (shift > 0) {
        System.arraycopy(bytes, (int) start, bytes, (int) start + shift, (int) length);
      }
      putVarint((int) start - 1, length);
    }
    return length > 0;
  }

  private void putVarint(int offset, long value) {
    int at = offset;
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at] = (byte) rest;
  }

  /** Returns whether the bytes that were passed over are to be stored. */
  private boolean advance(int count) {
    position += count;
    if (position > bytes.length && position <= limit) {
      bytes = Arrays.copyOf(bytes, (int) Math.min(limit, 2 * position));
    }
    return position <= limit;
  }
}
