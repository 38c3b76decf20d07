package io.stowage.storage.write;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.storage.encoding.BitPacking;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.DeltaBinaryPacking;
import io.stowage.storage.encoding.LittleEndianBytes;
import io.stowage.storage.format.PageDescriptor;
import io.stowage.storage.format.ParquetPhysicalType;

/** Encodes a page's values, which have no NULLs, into the working buffers without a dictionary. */
final class PageValueEncoder {
  private PageValueEncoder() {}

  static PageDescriptor.ValueEncoding encode(
      ParquetPhysicalType physicalType, Vector present, EncodeBuffers buffers) {
    boolean packed =
        switch (physicalType) {
          case INT32 -> packIntegers((LongVector) present, Integer.SIZE, buffers);
          case INT64 -> packIntegers((LongVector) present, Long.SIZE, buffers);
          case TEXT -> packTexts((TextVector) present, buffers);
          case BOOLEAN, FLOAT, DOUBLE, INT128, UUID -> false;
        };
    if (packed) {
      return PageDescriptor.ValueEncoding.DELTA;
    }
    encodePlain(physicalType, present, buffers.values);
    return PageDescriptor.ValueEncoding.PLAIN;
  }

  static void encodePlain(ParquetPhysicalType physicalType, Vector present, ByteSink out) {
    int count = present.size();
    switch (physicalType) {
      case BOOLEAN -> BitPacking.pack(((LongVector) present).values(), 0, count, 1, out);
      case INT32 -> putInts(((LongVector) present).values(), count, out);
      case INT64 ->
          out.claimBuffer(count * Long.BYTES)
              .asLongBuffer()
              .put(((LongVector) present).values(), 0, count);
      case DOUBLE ->
          out.claimBuffer(count * Double.BYTES)
              .asDoubleBuffer()
              .put(((DoubleVector) present).values(), 0, count);
      case INT128 -> putWides(Int128Vector.widen(present), out);
      case TEXT -> putTexts((TextVector) present, out);
      case FLOAT -> putFloats((DoubleVector) present, out);
      case UUID -> putUuids((TextVector) present, out);
    }
  }

  /** A few values take less room as they are than in a padded miniblock. */
  private static boolean packIntegers(LongVector present, int bits, EncodeBuffers buffers) {
    ByteSink out = buffers.values;
    if (DeltaBinaryPacking.encode(present.values(), present.size(), bits, buffers.deltas, out)
        && out.size() < present.size() * (bits / Byte.SIZE)) {
      return true;
    }
    out.truncate(0);
    return false;
  }

  /**
   * Writes the lengths and then all the bytes contiguously, which is how a vector stores them too.
   */
  private static boolean packTexts(TextVector text, EncodeBuffers buffers) {
    int count = text.size();
    long[] lengths = buffers.numbers(count);
    for (int i = 0; i < count; i++) {
      lengths[i] = text.length(i);
    }
    ByteSink out = buffers.values;
    if (count == 0
        || !DeltaBinaryPacking.encode(lengths, count, Integer.SIZE, buffers.deltas, out)) {
      return false;
    }
    int from = text.start(0);
    int to = from;
    for (int i = 0; i < count; i++) {
      if (text.start(i) != to) {
        out.put(text.bytes(), from, to - from);
        from = text.start(i);
      }
      to = text.end(i);
    }
    out.put(text.bytes(), from, to - from);
    return true;
  }

  private static void putInts(long[] values, int count, ByteSink out) {
    int at = out.claim(count * Integer.BYTES);
    byte[] bytes = out.array();
    for (int i = 0; i < count; i++) {
      LittleEndianBytes.putInt(bytes, at + i * Integer.BYTES, Math.toIntExact(values[i]));
    }
  }

  private static void putWides(Int128Vector wide, ByteSink out) {
    int at = out.claim(wide.size() * ParquetPhysicalType.INT128_BYTES);
    byte[] bytes = out.array();
    for (int i = 0; i < wide.size(); i++, at += ParquetPhysicalType.INT128_BYTES) {
      LittleEndianBytes.putLong(bytes, at, Long.reverseBytes(wide.high()[i]));
      LittleEndianBytes.putLong(bytes, at + Long.BYTES, Long.reverseBytes(wide.low()[i]));
    }
  }

  private static void putFloats(DoubleVector reals, ByteSink out) {
    for (int i = 0; i < reals.size(); i++) {
      out.putInt(Float.floatToIntBits((float) reals.values()[i]));
    }
  }

  private static void putUuids(TextVector uuids, ByteSink out) {
    for (int i = 0; i < uuids.size(); i++) {
      out.put(uuids.bytes(), uuids.start(i), uuids.length(i));
    }
  }

  private static void putTexts(TextVector text, ByteSink out) {
    for (int i = 0; i < text.size(); i++) {
      out.putInt(text.length(i));
      out.put(text.bytes(), text.start(i), text.length(i));
    }
  }
}
