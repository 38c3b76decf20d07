package io.stowage.sql.pgtype;

import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;

/**
 * The binary form of NUMERIC: digits in base 10,000, after their count, the first one's weight, the
 * sign and the scale.
 */
final class PgNumericCodec {
  private static final int DECIMALS_PER_DIGIT = 4;
  private static final BigInteger BASE = BigInteger.valueOf(10_000);
  private static final int DIGITS_IN_LONG = 4;
  private static final int HEADER_BYTES = 8;
  private static final int SIGN_POSITION = 4;
  private static final int NEGATIVE = 0x4000;

  /** The signs that stand for a value by themselves, with its text. */
  private static final Map<Integer, String> SPECIAL =
      Map.of(0xC000, "NaN", 0xD000, "Infinity", 0xF000, "-Infinity");

  /** More than any NUMERIC may have, and few enough to be cheap. */
  private static final int MAX_DIGITS = 2048;

  private PgNumericCodec() {}

  static byte[] encode(String text) {
    for (Map.Entry<Integer, String> special : SPECIAL.entrySet()) {
      if (special.getValue().equals(text)) {
        return ByteBuffer.allocate(HEADER_BYTES)
            .putShort(SIGN_POSITION, special.getKey().shortValue())
            .array();
      }
    }
    boolean isNegative = text.startsWith("-");
    return encode(isNegative ? text.substring(1) : text, isNegative);
  }

  private static byte[] encode(String plain, boolean isNegative) {
    int point = plain.contains(".") ? plain.indexOf('.') : plain.length();
    int scale = Math.max(0, plain.length() - point - 1);
    int wholeDigits = Math.ceilDiv(point, DECIMALS_PER_DIGIT);
    short[] digits = new short[wholeDigits + Math.ceilDiv(scale, DECIMALS_PER_DIGIT)];
    for (int place = 0; place < digits.length * DECIMALS_PER_DIGIT; place++) {
      int fromPoint = place - wholeDigits * DECIMALS_PER_DIGIT;
      int at = point + fromPoint + (fromPoint < 0 ? 0 : 1);
      int decimal = at >= 0 && at < plain.length() ? plain.charAt(at) - '0' : 0;
      digits[place / DECIMALS_PER_DIGIT] =
          (short) (digits[place / DECIMALS_PER_DIGIT] * 10 + decimal);
    }
    int first = 0;
    int end = digits.length;
    while (end > 0 && digits[end - 1] == 0) {
      end--;
    }
    while (first < end && digits[first] == 0) {
      first++;
    }
    ByteBuffer bytes =
        ByteBuffer.allocate(HEADER_BYTES + Short.BYTES * (end - first))
            .putShort((short) (end - first))
            .putShort((short) (end == 0 ? 0 : wholeDigits - first - 1))
            .putShort((short) (isNegative && end > 0 ? NEGATIVE : 0))
            .putShort((short) scale);
    bytes.asShortBuffer().put(digits, first, end - first);
    return bytes.array();
  }

  /** Empty if the bytes are no number. */
  static Optional<Value> decode(ByteBuffer bytes) {
    if (bytes.remaining() < HEADER_BYTES) {
      return Optional.empty();
    }
    int count = bytes.getChar();
    int weight = bytes.getShort();
    int sign = bytes.getChar();
    int scale = bytes.getChar();
    if (count == 0 && !bytes.hasRemaining() && SPECIAL.containsKey(sign)) {
      return Optional.of(ValueTextFormat.parse(NumericType.PLAIN, SPECIAL.get(sign)));
    }
    if (bytes.remaining() != Short.BYTES * count
        || (sign != 0 && sign != NEGATIVE)
        || Math.max(Math.max(count, Math.abs(weight)), scale / DECIMALS_PER_DIGIT) > MAX_DIGITS) {
      return Optional.empty();
    }
    long leading = 0;
    for (int digit = 0; digit < Math.min(count, DIGITS_IN_LONG); digit++) {
      leading = leading * 10_000 + bytes.getChar();
    }
    BigInteger whole = BigInteger.valueOf(leading);
    while (bytes.hasRemaining()) {
      whole = whole.multiply(BASE).add(BigInteger.valueOf(bytes.getChar()));
    }
    BigDecimal magnitude =
        new BigDecimal(whole, (count - weight - 1) * DECIMALS_PER_DIGIT)
            .setScale(scale, RoundingMode.DOWN);
    return Optional.of(new Value.Exact(sign == NEGATIVE ? magnitude.negate() : magnitude));
  }
}
