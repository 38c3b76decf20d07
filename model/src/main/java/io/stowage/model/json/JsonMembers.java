package io.stowage.model.json;

import java.util.Arrays;

/** Steps through the fields of a JSON object, or the elements of an array. */
public final class JsonMembers {

  private final byte[] bytes;

  /** Where the closing bracket is. */
  private final int limit;

  private final boolean hasKeys;
  private boolean sawEscape;
  private int keyStart;
  private int keyEnd;
  private int start;
  private int end;

  JsonMembers(JsonSpan container) {
    bytes = container.bytes;
    hasKeys = container.isObject();
    end = container.from + 1;
    limit = container.isScalar() ? end : container.to - 1;
  }

  /** Moves to the next member, if there is one. */
  public boolean next() {
    start = afterSeparators(end);
    if (hasKeys && start < limit) {
      keyStart = start;
      keyEnd = endOfString(start);
      start = afterSeparators(keyEnd);
    }
    if (start >= limit) {
      return false;
    }
    end =
        switch (bytes[start]) {
          case '"' -> endOfString(start);
          case '{', '[' -> endOfContainer();
          default -> endOfWord();
        };
    return true;
  }

  /** A field's key, with its quotes. */
  public JsonSpan key() {
    return new JsonSpan(bytes, keyStart, keyEnd);
  }

  /** Whether a field's key has these characters. */
  boolean hasKey(byte[] text, int from, int to) {
    if (sawEscape) {
      return key().spells(text, from, to);
    }
    return keyEnd - keyStart - 2 == to - from
        && Arrays.equals(bytes, keyStart + 1, keyEnd - 1, text, from, to);
  }

  public JsonSpan value() {
    return new JsonSpan(bytes, start, end);
  }

  /** What {@code ?} and {@code -} look at: a field's key, or an element itself. */
  JsonSpan label() {
    return hasKeys ? key() : value();
  }

  private int afterSeparators(int from) {
    int at = from;
    while (at < limit && (bytes[at] <= ' ' || bytes[at] == ',' || bytes[at] == ':')) {
      at++;
    }
    return at;
  }

  private int endOfString(int quote) {
    for (int at = quote + 1; at < limit; at++) {
      if (bytes[at] == '"') {
        return at + 1;
      } else if (bytes[at] == '\\') {
        sawEscape = true;
        at++;
      }
    }
    return limit;
  }

  private int endOfContainer() {
    int depth = 0;
    int at = start;
    while (at < limit) {
      byte octet = bytes[at];
      if (octet == '"') {
        at = endOfString(at);
        continue;
      }
      at++;
      if (octet == '{' || octet == '[') {
        depth++;
      } else if ((octet == '}' || octet == ']') && --depth == 0) {
        break;
      }
    }
    return at;
  }

  private int endOfWord() {
    int at = start + 1;
    while (at < limit && bytes[at] > ' ' && bytes[at] != ',') {
      at++;
    }
    return at;
  }
}
