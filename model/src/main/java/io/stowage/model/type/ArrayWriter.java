package io.stowage.model.type;

import io.stowage.model.limit.ValueBuffer;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/**
 * Writes an array as one string of bytes, which is its elements one after another. Tables store
 * these bytes, and are hashed and sorted by them, so they must never change.
 *
 * <pre>
 *   01 bytes 00          a string, with 01 01 for a zero and 01 02 for a one
 *   02 eight bytes       a floating-point number
 *   03 scale whole       a NUMERIC of 64 bits. Any other is written as a string.
 *   10 to 17, and bytes  a negative whole number of eight bytes down to one
 *   18 to ef             the whole numbers from 0 to 215
 *   f0 to f7, and bytes  a greater one, of one byte up to eight
 *   ff                   NULL
 * </pre>
 *
 * So {@code {7,NULL,300}} is {@code 1f ff f1 01 2c}. Joining two such strings joins their arrays,
 * and an element can be skipped without knowing its type. The strings sort as the arrays do, unless
 * the elements are NUMERICs or have equal values that can be told apart.
 */
public final class ArrayWriter {
  static final int STRING = 0x01;
  static final int REAL = 0x02;
  static final int DECIMAL = 0x03;
  static final int ZERO = 0x18;
  static final int POSITIVE = 0xf0;
  static final int NULL = 0xff;
  static final int ESCAPE = 1;

  private final ValueBuffer out = new ValueBuffer("an array");

  /** The array so far. Elements that are held this way already may be copied into it. */
  public ValueBuffer buffer() {
    return out;
  }

  public Value value() {
    return Value.Binary.of(out.bytes(), 0, out.size());
  }

  public void addNull() {
    out.put(NULL);
  }

  public void addWhole(long number) {
    if (0 <= number && number < POSITIVE - ZERO) {
      out.put(ZERO + (int) number);
      return;
    }
    int length =
        Long.BYTES - Long.numberOfLeadingZeros((number < 0 ? ~number : number) | 1) / Byte.SIZE;
    out.put(number < 0 ? ZERO - length : POSITIVE + length - 1);
    out.putBigEndian(number, length);
  }

  public void addReal(double number) {
    long bits = Double.doubleToLongBits(number);
    out.put(REAL);
    out.putBigEndian(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE, Long.BYTES);
  }

  /** The scale must fit a byte. */
  public void addDecimal(long unscaled, int scale) {
    out.put(DECIMAL);
    out.put(scale);
    addWhole(unscaled);
  }

  public void addString(byte[] bytes, int from, int to) {
    out.put(STRING);
    int copied = from;
    for (int at = from; at < to; at++) {
      if ((bytes[at] & ~ESCAPE) == 0) {
        out.put(bytes, copied, at);
        out.put(ESCAPE);
        out.put(bytes[at] + 1);
        copied = at + 1;
      }
    }
    out.put(bytes, copied, to);
    out.put(0);
  }

  public void add(Value value) {
    switch (value) {
      case Value.Null _ -> addNull();
      case Value.Whole(long whole) -> addWhole(whole);
      case Value.Real(double real) -> addReal(real);
      case Value.Exact(BigDecimal exact) -> addExact(exact.setScale(Math.max(exact.scale(), 0)));
      case Value.Text(String text) -> addAll(text.getBytes(StandardCharsets.UTF_8));
      case Value.Binary binary -> addAll(binary.bytes());
    }
  }

  private void addExact(BigDecimal number) {
    if (number.scale() <= Byte.MAX_VALUE && number.unscaledValue().bitLength() < Long.SIZE) {
      addDecimal(number.unscaledValue().longValue(), number.scale());
    } else {
      add(new Value.Text(number.toPlainString()));
    }
  }

  private void addAll(byte[] string) {
    addString(string, 0, string.length);
  }
}
