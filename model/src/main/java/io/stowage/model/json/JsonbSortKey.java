package io.stowage.model.json;

import java.math.BigDecimal;
import java.util.Collection;
import java.util.HexFormat;

/**
 * The parts of a text that sorts as a jsonb does. Each begins with a letter for its kind: null is
 * less than a string, then come numbers, booleans, arrays and objects. No part is a prefix of
 * another, so those of an array's elements can simply follow each other.
 */
final class JsonbSortKey {
  /** PostgreSQL puts an empty array before all else, unless it is inside another value. */
  private static final String LEAST = "a";

  static final String NULL = "b";
  static final String FALSE = "g";
  static final String TRUE = "h";

  private static final int EXPONENT_BIAS = 0x8000;

  private JsonbSortKey() {}

  static String ofWhole(String part) {
    return part.equals("i" + count(0)) ? LEAST : part;
  }

  /** Its end sorts before every character. */
  static String ofString(String text) {
    return "c" + text.replace("\1", "\1\2") + "\1\1";
  }

  /** The place of its first digit, and then its digits. */
  static String ofNumber(BigDecimal number) {
    if (number.signum() == 0) {
      return "e";
    }
    BigDecimal shortest = number.stripTrailingZeros();
    int exponent = number.signum() * (shortest.precision() - shortest.scale());
    String place = HexFormat.of().toHexDigits((short) (EXPONENT_BIAS + exponent));
    String digits = shortest.unscaledValue().abs().toString();
    if (number.signum() > 0) {
      return "f" + place + digits + ".";
    }
    StringBuilder opposite = new StringBuilder("d").append(place);
    digits.chars().forEach(digit -> opposite.append('9' - digit));
    return opposite.append('~').toString();
  }

  static String ofArray(Collection<String> elements) {
    return "i" + count(elements.size()) + String.join("", elements);
  }

  static String ofObject(Collection<String> fields) {
    return "j" + count(fields.size()) + String.join("", fields);
  }

  /** What has more members is greater, whatever they are. */
  private static String count(int members) {
    return HexFormat.of().toHexDigits(members);
  }
}
