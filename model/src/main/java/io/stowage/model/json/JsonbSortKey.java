package io.stowage.model.json;

import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;

/**
 * The parts of a text that sorts as a jsonb does. Each begins with a letter for its kind: null is
 * less than a string, then come numbers, booleans, arrays and objects. No part is a prefix of
 * another, so those of an array's elements can simply follow each other.
 */
public final class JsonbSortKey {
  /** PostgreSQL puts an empty array before all else, unless it is inside another value. */
  private static final String LEAST = "a";

  private static final String NULL = "b";
  private static final String FALSE = "g";
  private static final String TRUE = "h";

  private static final int EXPONENT_BIAS = 0x8000;

  private JsonbSortKey() {}

  public static String of(JsonSpan json) {
    String part = ofPart(json, 0);
    return part.equals("i" + count(0)) ? LEAST : part;
  }

  private static String ofPart(JsonSpan json, int depth) {
    StringBuilder key = new StringBuilder();
    switch (json.first()) {
      case '{' -> {
        List<JsonbWriter.NamedValue> fields = JsonbWriter.fieldsOf(json);
        key.append('j').append(count(fields.size()));
        fields.forEach(
            field ->
                key.append(ofString(field.name().toString()))
                    .append(ofPart(field.value(), JsonText.deeper(depth))));
      }
      case '[' -> {
        key.append('i').append(count(json.size()));
        for (JsonMembers elements = json.members(); elements.next(); ) {
          key.append(ofPart(elements.value(), JsonText.deeper(depth)));
        }
      }
      case '"' -> key.append(ofString(json.unquoted().toString()));
      case 't' -> key.append(TRUE);
      case 'f' -> key.append(FALSE);
      case 'n' -> key.append(NULL);
      default -> key.append(ofNumber(JsonbWriter.numberOf(json)));
    }
    return key.toString();
  }

  /** Its end sorts before every character. */
  private static String ofString(String text) {
    return "c" + text.replace("\1", "\1\2") + "\1\1";
  }

  /** The place of its first digit, and then its digits. */
  private static String ofNumber(BigDecimal number) {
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

  /** What has more members is greater, whatever they are. */
  private static String count(int members) {
    return HexFormat.of().toHexDigits(members);
  }
}
