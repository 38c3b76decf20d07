package io.stowage.columns.text;

import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.ArrayWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * A view of one text value's UTF-8 bytes. Counts are in characters, and positions are byte offsets
 * in the buffer.
 */
public final class Utf8Slice {
  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final long LOW_BITS = 0x0101_0101_0101_0101L;
  static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  /** A loop iteration that reads more bytes than this checks for cancellation first. */
  private static final int LONG_STEP = 256;

  final byte[] bytes;
  final int from;
  final int to;

  Utf8Slice(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.from = from;
    this.to = to;
  }

  public static Utf8Slice at(TextVector text, int row) {
    return new Utf8Slice(text.bytes(), text.start(row), text.end(row));
  }

  public static Utf8Slice of(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return new Utf8Slice(bytes, 0, bytes.length);
  }

  /** Adds these bytes to the row that is being built. */
  public void writeTo(TextVectorBuilder builder) {
    builder.extend(bytes, from, to);
  }

  public void addTo(ArrayWriter array) {
    array.addString(bytes, from, to);
  }

  public int octets() {
    return to - from;
  }

  public int characters() {
    int count = octets();
    int at = from;
    for (; at < to && at <= bytes.length - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at);
      long own = -1L >>> (Byte.SIZE * Math.max(0, at + Long.BYTES - to));
      count -= Long.bitCount(word & ~(word << 1) & HIGH_BITS & own);
    }
    for (; at < to; at++) {
      count -= isContinuation(bytes[at]) ? 1 : 0;
    }
    return count;
  }

  /** The first characters, as far as there are any. */
  public Utf8Slice take(long count) {
    return between(from, after(from, count));
  }

  public Utf8Slice drop(long count) {
    return between(after(from, count), to);
  }

  public boolean startsWith(Utf8Slice prefix) {
    return hasAt(from, prefix);
  }

  @Override
  public String toString() {
    return new String(bytes, from, octets(), StandardCharsets.UTF_8);
  }

  Utf8Slice between(int start, int end) {
    return new Utf8Slice(bytes, start, end);
  }

  /** Returns the position {@code count} characters later, or the end if there are fewer. */
  int after(int position, long count) {
    int at = position;
    long left = count;
    while (left > 0 && at < to && isAsciiWord(at)) {
      int step = (int) Math.min(left, Math.min(to - at, Long.BYTES));
      at += step;
      left -= step;
    }
    for (; left > 0 && at < to; left--) {
      do {
        at++;
      } while (at < to && isContinuation(bytes[at]));
    }
    return at;
  }

  /** The position of the character before this one, which must not be the first. */
  int before(int position) {
    int at = position - 1;
    while (at > from && isContinuation(bytes[at])) {
      at--;
    }
    return at;
  }

  boolean hasAt(int position, Utf8Slice part) {
    checkCancelledBeforeReading(part.octets());
    return part.octets() <= to - position
        && ValueComparators.equal(
            bytes, position, position + part.octets(), part.bytes, part.from, part.to);
  }

  /**
   * Where the part first occurs from this position on, or -1. Eight positions are tried at once, by
   * the part's first and last byte.
   */
  int find(Utf8Slice part, int position) {
    int span = part.octets() - 1;
    if (span < 0) {
      return position;
    }
    checkCancelledBeforeReading(to - position);
    long first = LOW_BITS * (part.bytes[part.from] & 0xFF);
    long last = LOW_BITS * (part.bytes[part.to - 1] & 0xFF);
    int at = position;
    for (; at < to - span && at <= bytes.length - span - Long.BYTES; at += Long.BYTES) {
      long differs =
          ((long) WORDS.get(bytes, at) ^ first) | ((long) WORDS.get(bytes, at + span) ^ last);
      for (long hits = (differs - LOW_BITS) & ~differs & HIGH_BITS; hits != 0; hits &= hits - 1) {
        int candidate = at + Long.numberOfTrailingZeros(hits) / Byte.SIZE;
        if (hasAt(candidate, part)) {
          return candidate;
        }
      }
    }
    for (; at < to - span; at++) {
      if (hasAt(at, part)) {
        return at;
      }
    }
    return -1;
  }

  /**
   * Checks for cancellation before a long read. A search can take time proportional to the product
   * of two lengths, which may be hours for one row.
   */
  static void checkCancelledBeforeReading(int count) {
    if (count > LONG_STEP) {
      RowSizeAndCancellationGuard.checkCancelled();
    }
  }

  private boolean isAsciiWord(int position) {
    return position <= bytes.length - Long.BYTES
        && ((long) WORDS.get(bytes, position) & HIGH_BITS) == 0;
  }

  static boolean isContinuation(byte octet) {
    return octet < (byte) 0xC0;
  }
}
