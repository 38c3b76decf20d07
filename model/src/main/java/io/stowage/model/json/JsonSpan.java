package io.stowage.model.json;

import io.stowage.model.limit.ValueBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One value within a text that {@link JsonValidator} has accepted, without the spaces around it.
 * Since the text is known to be JSON, a part is found by counting brackets and quotes, and keeps
 * the spelling that it had. Other bytes give some other span within their bounds.
 */
public final class JsonSpan {
  final byte[] bytes;
  final int from;
  final int to;

  public JsonSpan(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.from = from;
    this.to = to;
  }

  public static JsonSpan of(byte[] bytes, int from, int to) {
    int start = from;
    int end = to;
    while (start < end && isSpace(bytes[start])) {
      start++;
    }
    while (start < end && isSpace(bytes[end - 1])) {
      end--;
    }
    return new JsonSpan(bytes, start, end);
  }

  static boolean isSpace(byte octet) {
    return octet <= ' ' && (octet == ' ' || octet == '\n' || octet == '\t' || octet == '\r');
  }

  public boolean isObject() {
    return first() == '{';
  }

  public boolean isArray() {
    return first() == '[';
  }

  public boolean isString() {
    return first() == '"';
  }

  public boolean isNull() {
    return first() == 'n';
  }

  public boolean isScalar() {
    return !isObject() && !isArray();
  }

  byte first() {
    return from < to ? bytes[from] : (byte) 'n';
  }

  /** As {@code json_typeof} names it. */
  public String typeName() {
    return switch (first()) {
      case '{' -> "object";
      case '[' -> "array";
      case '"' -> "string";
      case 't', 'f' -> "boolean";
      case 'n' -> "null";
      default -> "number";
    };
  }

  /** The fields of an object, or the elements of an array. A scalar has none. */
  public JsonMembers members() {
    return new JsonMembers(this);
  }

  public int size() {
    int count = 0;
    for (JsonMembers members = members(); members.next(); ) {
      count++;
    }
    return count;
  }

  /**
   * The value of a key, which is given in UTF-8. If an object has it twice, the last one counts.
   *
   * @param isNormalized whether it is known to have no key twice
   */
  public @Nullable JsonSpan field(byte[] key, int keyFrom, int keyTo, boolean isNormalized) {
    JsonSpan found = null;
    for (JsonMembers fields = members(); isObject() && fields.next(); ) {
      if (fields.hasKey(key, keyFrom, keyTo)) {
        found = fields.value();
        if (isNormalized) {
          break;
        }
      }
    }
    return found;
  }

  /** A negative index counts from the end. */
  public @Nullable JsonSpan element(long index) {
    long before = index < 0 ? index + size() : index;
    for (JsonMembers elements = members(); isArray() && before >= 0 && elements.next(); before--) {
      if (before == 0) {
        return elements.value();
      }
    }
    return null;
  }

  /** In jsonb, a scalar is its own first and last element. */
  public @Nullable JsonSpan elementOrScalar(long index) {
    return isScalar() && (index == 0 || index == -1) ? this : element(index);
  }

  /** One step of a path, which is an index for an array, and otherwise a key. */
  public @Nullable JsonSpan step(byte[] step, int stepFrom, int stepTo) {
    if (!isArray()) {
      return field(step, stepFrom, stepTo, false);
    }
    OptionalLong index =
        JsonText.index(new String(step, stepFrom, stepTo - stepFrom, StandardCharsets.UTF_8));
    return index.isPresent() ? element(index.getAsLong()) : null;
  }

  /** Whether it is a string of these characters. */
  public boolean spells(byte[] text, int textFrom, int textTo) {
    int excess = to - from - 2 - (textTo - textFrom);
    if (excess < 0 || !isString()) {
      return false;
    }
    if (!hasEscapes()) {
      return excess == 0 && Arrays.equals(bytes, from + 1, to - 1, text, textFrom, textTo);
    }
    byte[] own = JsonText.unescaped(toString()).getBytes(StandardCharsets.UTF_8);
    return Arrays.equals(own, 0, own.length, text, textFrom, textTo);
  }

  /** A string's characters in UTF-8, which are no JSON, and the text of any other value. */
  public JsonSpan unquoted() {
    if (!isString()) {
      return this;
    }
    if (!hasEscapes()) {
      return new JsonSpan(bytes, from + 1, Math.max(to - 1, from + 1));
    }
    return ofCharacters(JsonText.storable(JsonText.unescaped(toString())));
  }

  /** Any text in UTF-8, as {@link #unquoted} gives it. */
  public static JsonSpan ofCharacters(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    return new JsonSpan(utf8, 0, utf8.length);
  }

  boolean hasEscapes() {
    for (int at = from; at < to; at++) {
      if (bytes[at] == '\\') {
        return true;
      }
    }
    return false;
  }

  public byte[] bytes() {
    return bytes;
  }

  public int from() {
    return from;
  }

  public int to() {
    return to;
  }

  public void writeTo(ValueBuffer out) {
    out.put(bytes, from, to);
  }

  @Override
  public String toString() {
    return new String(bytes, from, to - from, StandardCharsets.UTF_8);
  }
}
