package io.stowage.storage.write;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.storage.encoding.BitPacking;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.LittleEndianBytes;
import io.stowage.storage.format.ParquetPhysicalType;

/** Encodes a page's values, which have no NULLs, in Parquet's plain encoding. */
final class PageValueEncoder {
  private PageValueEncoder() {}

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
