package io.stowage.gateway.type;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The binary form of NUMERIC: digits in base 10,000, after their count, the first one's weight, the
 * sign and the scale.
 */
final class PgNumericCodec {
  private static final int DECIMALS_PER_DIGIT = 4;
  private static final BigInteger BASE = BigInteger.valueOf(10_000);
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
    return encode(new BigDecimal(text));
  }

  private static byte[] encode(BigDecimal value) {
    int fractionDigits = Math.ceilDiv(value.scale(), DECIMALS_PER_DIGIT);
    Deque<Short> digits = new ArrayDeque<>();
    BigInteger rest =
        value
            .abs()
            .setScale(fractionDigits * DECIMALS_PER_DIGIT, RoundingMode.UNNECESSARY)
            .unscaledValue();
    for (; rest.signum() != 0; rest = rest.divide(BASE)) {
      digits.addFirst(rest.mod(BASE).shortValue());
    }
    int weight = digits.isEmpty() ? 0 : digits.size() - fractionDigits - 1;
    while (!digits.isEmpty() && digits.getLast() == 0) {
      digits.removeLast();
    }
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + Short.BYTES * digits.size());
    bytes
        .putShort((short) digits.size())
        .putShort((short) weight)
        .putShort((short) (value.signum() < 0 ? NEGATIVE : 0))
        .putShort((short) value.scale());
    digits.forEach(bytes::putShort);
    return bytes.array();
  }

  /** The number's text, or nothing if the bytes are no number. */
  static Optional<String> decode(ByteBuffer bytes) {
    if (bytes.remaining() < HEADER_BYTES) {
      return Optional.empty();
    }
    int count = bytes.getChar();
    int weight = bytes.getShort();
    int sign = bytes.getChar();
    int scale = bytes.getChar();
    if (count == 0 && !bytes.hasRemaining() && SPECIAL.containsKey(sign)) {
      return Optional.of(SPECIAL.get(sign));
    }
    if (bytes.remaining() != Short.BYTES * count
        || (sign != 0 && sign != NEGATIVE)
        || IntStream.of(count, Math.abs(weight), scale / DECIMALS_PER_DIGIT)
            .anyMatch(digits -> digits > MAX_DIGITS)) {
      return Optional.empty();
    }
    BigInteger whole = BigInteger.ZERO;
    while (bytes.hasRemaining()) {
      whole = whole.multiply(BASE).add(BigInteger.valueOf(bytes.getChar()));
    }
    BigDecimal magnitude =
        new BigDecimal(whole, (count - weight - 1) * DECIMALS_PER_DIGIT)
            .setScale(scale, RoundingMode.DOWN);
    return Optional.of((sign == NEGATIVE ? magnitude.negate() : magnitude).toPlainString());
  }
}
