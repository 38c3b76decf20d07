package io.stowage.model.type;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Steps through the elements of an array that an {@link ArrayWriter} wrote. */
public final class ArrayCursor {
  private final byte[] bytes;
  private final int limit;
  private int start;
  private int end;
  private int tag;
  private boolean escaped;

  /** Takes a string's bytes, which it must neither keep nor change. */
  @FunctionalInterface
  public interface BytesConsumer {
    void accept(byte[] bytes, int from, int to);
  }

  /** It stands before the first element. */
  public ArrayCursor(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.start = from;
    this.end = from;
    this.limit = to;
  }

  public static ArrayCursor of(Value array) {
    byte[] bytes = ((Value.Binary) array).bytes();
    return new ArrayCursor(bytes, 0, bytes.length);
  }

  public boolean hasNext() {
    return end < limit;
  }

  /** Moves to the next element, if there is one. */
  public boolean next() {
    if (end >= limit) {
      return false;
    }
    start = end;
    tag = bytes[start] & 0xff;
    end = ArrayWriter.ZERO <= tag && tag < ArrayWriter.POSITIVE ? start + 1 : endOfLonger();
    return true;
  }

  private int endOfLonger() {
    int after =
        switch (tag) {
          case ArrayWriter.STRING -> endOfString();
          case ArrayWriter.REAL -> start + 1 + Long.BYTES;
          case ArrayWriter.DECIMAL -> endOfWhole(start + 2);
          case ArrayWriter.NULL -> start + 1;
          default -> endOfWhole(start);
        };
    return Objects.checkIndex(after - 1, limit) + 1;
  }

  /**
   * Reads all elements of an array of whole numbers, from a position of {@code values} on. Returns
   * the position after the last, or -1 if one is NULL.
   */
  public static int readWholes(byte[] bytes, int from, int to, long[] values, int position) {
    int count = position;
    for (int at = from; at < to; count++) {
      int first = bytes[at++] & 0xff;
      long number = first - (long) ArrayWriter.ZERO;
      if (first < ArrayWriter.ZERO || first >= ArrayWriter.POSITIVE) {
        if (first == ArrayWriter.NULL) {
          return -1;
        }
        int end = at + bytesAfter(first);
        number = longWhole(first, bytes, at, end);
        at = end;
      }
      values[count] = number;
    }
    return count;
  }

  private static long longWhole(int first, byte[] bytes, int from, int to) {
    long number = first < ArrayWriter.ZERO ? -1 : 0;
    for (int at = from; at < to; at++) {
      number = number << Byte.SIZE | (bytes[at] & 0xff);
    }
    return number;
  }

  private static int bytesAfter(int first) {
    return Math.max(0, Math.max(ArrayWriter.ZERO - first, first - ArrayWriter.POSITIVE + 1));
  }

  /** Moves on by so many elements, or as far as there are any, and returns by how many. */
  public int skip(long count) {
    int skipped = 0;
    while (skipped < count && next()) {
      skipped++;
    }
    return skipped;
  }

  /** Where the element ends, and the next one begins. */
  public int end() {
    return end;
  }

  /** How many bytes the element is held in. */
  public int length() {
    return end - start;
  }

  public boolean isNull() {
    return tag == ArrayWriter.NULL;
  }

  /** Whether it is a NUMERIC that {@link #whole} and {@link #scale} describe. */
  public boolean isShortDecimal() {
    return tag == ArrayWriter.DECIMAL;
  }

  public int scale() {
    return bytes[start + 1];
  }

  public long whole() {
    int at = isShortDecimal() ? start + 2 : start;
    int first = bytes[at++] & 0xff;
    return at == end ? first - (long) ArrayWriter.ZERO : longWhole(first, bytes, at, end);
  }

  public double real() {
    long bits = whole();
    return Double.longBitsToDouble(bits < 0 ? bits ^ Long.MIN_VALUE : ~bits);
  }

  public void readString(BytesConsumer consumer) {
    if (escaped) {
      byte[] string = string();
      consumer.accept(string, 0, string.length);
    } else {
      consumer.accept(bytes, start + 1, end - 1);
    }
  }

  /** Passes on the element as it is held. */
  public void copyTo(BytesConsumer consumer) {
    consumer.accept(bytes, start, end);
  }

  /** Whether the two elements are held alike. Two NULLs are. */
  public boolean isSameAs(ArrayCursor other) {
    return end - start == other.end - other.start
        && Arrays.equals(bytes, start, end, other.bytes, other.start, other.end);
  }

  public Value value(DataType element) {
    if (isNull()) {
      return Value.NULL;
    }
    return switch (element.form()) {
      case LONG -> new Value.Whole(whole());
      case DOUBLE -> new Value.Real(real());
      case NUMERIC ->
          tag == ArrayWriter.REAL
              ? new Value.Real(real())
              : new Value.Exact(
                  isShortDecimal() ? BigDecimal.valueOf(whole(), scale()) : longDecimal());
      case BYTES -> element.isText() ? new Value.Text(text()) : Value.Binary.of(string());
    };
  }

  private BigDecimal longDecimal() {
    return ((Value.Exact) NumberTextFormat.parseNumeric(text())).value();
  }

  public String text() {
    return new String(string(), StandardCharsets.UTF_8);
  }

  public byte[] string() {
    byte[] string = new byte[end - start - 2];
    int length = 0;
    for (int at = start + 1; at < end - 1; at++) {
      string[length++] = bytes[at] == ArrayWriter.ESCAPE ? (byte) (bytes[++at] - 1) : bytes[at];
    }
    return escaped ? Arrays.copyOf(string, length) : string;
  }

  private int endOfString() {
    escaped = false;
    for (int at = start + 1; ; at++) {
      if ((bytes[at] & ~ArrayWriter.ESCAPE) == 0) {
        if (bytes[at] == 0) {
          return at + 1;
        }
        escaped = true;
      }
    }
  }

  private int endOfWhole(int at) {
    return at + 1 + bytesAfter(bytes[at] & 0xff);
  }
}
