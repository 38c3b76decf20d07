package io.stowage.model.json;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.ValueBuffer;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;

/** Writes JSON as jsonb does: with sorted keys, no key twice, and one spelling of each scalar. */
public final class JsonbWriter {
  /** The order of the keys of an object. */
  public static final Comparator<String> KEY_ORDER =
      Comparator.comparing(JsonSpan::ofCharacters, JsonbWriter::compareKeys);

  /** A number such as 1e999999999 must not be written out in full. */
  private static final int MOST_DIGITS = 16_383;

  private static final int INDENT = 4;

  private final ValueBuffer out;
  private final Style style;

  /** The ways of writing a jsonb. */
  public enum Style {
    NORMAL,
    /** Without trailing zeros in numbers, so that equal values have the same text. */
    KEY,
    /** With each member on a line of its own. */
    PRETTY
  }

  /** {@code name} is the key without its quotes and escapes. */
  record NamedValue(JsonSpan name, JsonSpan value) {}

  private JsonbWriter(ValueBuffer out, Style style) {
    this.out = out;
    this.style = style;
  }

  public static void write(JsonSpan json, Style style, ValueBuffer out) {
    new JsonbWriter(out, style).writeValue(json, 0);
  }

  /** Writes the JSON string that spells a text. */
  public static void quote(byte[] text, int from, int to, ValueBuffer out) {
    out.put('"');
    int copied = from;
    for (int at = from; at < to; at++) {
      int octet = text[at] & 0xff;
      if (octet < ' ' || octet == '"' || octet == '\\') {
        out.put(text, copied, at);
        copied = at + 1;
        int brief = "\"\\\b\f\n\r\t".indexOf(octet);
        out.put(
            brief >= 0
                ? "\\" + "\"\\bfnrt".charAt(brief)
                : "\\u00" + HexFormat.of().toHexDigits(text[at]));
      }
    }
    out.put(text, copied, to);
    out.put('"');
  }

  /** The fields in the order of jsonb. Of those with one key, the last counts. */
  static List<NamedValue> fieldsOf(JsonSpan object) {
    List<NamedValue> fields = new ArrayList<>();
    for (JsonMembers members = object.members(); members.next(); ) {
      fields.add(new NamedValue(members.key().unquoted(), members.value()));
    }
    fields.sort((a, b) -> compareKeys(a.name(), b.name()));
    int kept = 0;
    for (int i = 0; i < fields.size(); i++) {
      if (i + 1 == fields.size()
          || compareKeys(fields.get(i).name(), fields.get(i + 1).name()) != 0) {
        fields.set(kept++, fields.get(i));
      }
    }
    return fields.subList(0, kept);
  }

  /** Shorter keys come first, and then their bytes decide. */
  static int compareKeys(JsonSpan a, JsonSpan b) {
    int byLength = Integer.compare(a.to - a.from, b.to - b.from);
    return byLength != 0
        ? byLength
        : Arrays.compareUnsigned(a.bytes, a.from, a.to, b.bytes, b.from, b.to);
  }

  static BigDecimal numberOf(JsonSpan number) {
    try {
      BigDecimal exact = new BigDecimal(number.toString());
      if (Math.abs((long) exact.scale()) <= MOST_DIGITS) {
        return exact;
      }
    } catch (NumberFormatException _) {
      // Its exponent has more than 32 bits.
    }
    throw new StowageException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a number in JSON overflows the numeric format");
  }

  private void writeValue(JsonSpan json, int depth) {
    switch (json.first()) {
      case '{' -> writeObject(json, depth);
      case '[' -> writeArray(json, depth);
      case '"' -> writeString(json.unquoted());
      case 't', 'f', 'n' -> json.writeTo(out);
      default -> writeNumber(json);
    }
  }

  private void writeObject(JsonSpan object, int depth) {
    out.put('{');
    boolean first = true;
    for (NamedValue field : fieldsOf(object)) {
      separate(first, depth + 1);
      first = false;
      writeString(field.name());
      out.put(':');
      out.put(' ');
      writeValue(field.value(), JsonText.deeper(depth));
    }
    separate(true, depth);
    out.put('}');
  }

  private void writeArray(JsonSpan array, int depth) {
    out.put('[');
    boolean first = true;
    for (JsonMembers elements = array.members(); elements.next(); first = false) {
      separate(first, depth + 1);
      writeValue(elements.value(), JsonText.deeper(depth));
    }
    separate(true, depth);
    out.put(']');
  }

  private void separate(boolean withoutComma, int depth) {
    if (!withoutComma) {
      out.put(',');
    }
    if (style == Style.PRETTY) {
      out.put("\n" + " ".repeat(INDENT * depth));
    } else if (!withoutComma) {
      out.put(' ');
    }
  }

  private void writeString(JsonSpan characters) {
    quote(characters.bytes, characters.from, characters.to, out);
  }

  private void writeNumber(JsonSpan number) {
    boolean hasPoint = false;
    boolean hasExponent = false;
    for (int at = number.from; at < number.to; at++) {
      hasPoint |= number.bytes[at] == '.';
      hasExponent |= number.bytes[at] > '9';
    }
    boolean endsInZero = number.bytes[number.to - 1] == '0';
    if (hasExponent
        || (endsInZero && (number.first() == '-' || (hasPoint && style == Style.KEY)))) {
      BigDecimal exact = numberOf(number);
      out.put((style == Style.KEY ? exact.stripTrailingZeros() : exact).toPlainString());
    } else {
      number.writeTo(out);
    }
  }
}
