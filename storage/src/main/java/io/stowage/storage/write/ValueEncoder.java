package io.stowage.storage.write;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.WideVector;
import io.stowage.storage.encoding.BitPacking;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.DeltaPacking;
import io.stowage.storage.encoding.Words;
import io.stowage.storage.format.Form;
import io.stowage.storage.format.Page;

/** Encodes a page's values, which have no NULLs, into the working buffers without a dictionary. */
final class ValueEncoder {
  private ValueEncoder() {}

  static Page.Coding encode(Form form, Vector present, Scratch scratch) {
    boolean packed =
        switch (form) {
          case INT32 -> packIntegers((LongVector) present, Integer.SIZE, scratch);
          case INT64 -> packIntegers((LongVector) present, Long.SIZE, scratch);
          case TEXT -> packTexts((TextVector) present, scratch);
          case BOOLEAN, DOUBLE, INT128 -> false;
        };
    if (packed) {
      return Page.Coding.DELTA;
    }
    encodePlain(form, present, scratch.values);
    return Page.Coding.PLAIN;
  }

  static void encodePlain(Form form, Vector present, ByteSink out) {
    int count = present.size();
    switch (form) {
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
      case INT128 -> putWides(WideVector.widen(present), out);
      case TEXT -> putTexts((TextVector) present, out);
    }
  }

  /** A few values take less room as they are than in a padded miniblock. */
  private static boolean packIntegers(LongVector present, int bits, Scratch scratch) {
    ByteSink out = scratch.values;
    if (DeltaPacking.encode(present.values(), present.size(), bits, scratch.deltas, out)
        && out.size() < present.size() * (bits / Byte.SIZE)) {
      return true;
    }
    out.truncate(0);
    return false;
  }

  /**
   * Writes the lengths and then all the bytes contiguously, which is how a vector stores them too.
   */
  private static boolean packTexts(TextVector text, Scratch scratch) {
    int count = text.size();
    long[] lengths = scratch.numbers(count);
    for (int i = 0; i < count; i++) {
      lengths[i] = text.length(i);
    }
    ByteSink out = scratch.values;
    if (count == 0 || !DeltaPacking.encode(lengths, count, Integer.SIZE, scratch.deltas, out)) {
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
      Words.putInt(bytes, at + i * Integer.BYTES, Math.toIntExact(values[i]));
    }
  }

  private static void putWides(WideVector wide, ByteSink out) {
    int at = out.claim(wide.size() * Form.INT128_BYTES);
    byte[] bytes = out.array();
    for (int i = 0; i < wide.size(); i++, at += Form.INT128_BYTES) {
      Words.putLong(bytes, at, Long.reverseBytes(wide.high()[i]));
      Words.putLong(bytes, at + Long.BYTES, Long.reverseBytes(wide.low()[i]));
    }
  }

  private static void putTexts(TextVector text, ByteSink out) {
    for (int i = 0; i < text.size(); i++) {
      out.putInt(text.length(i));
      out.put(text.bytes(), text.start(i), text.length(i));
    }
  }
}
