package io.stowage.columns.text;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.ArrayWriter;

/** SQL functions that return a part of their text, or find one. */
public final class SubstringFunctions {
  private SubstringFunctions() {}

  public static Utf8Slice substring(Utf8Slice text, long start) {
    return text.drop(Math.max(start, 1) - 1);
  }

  /** Positions before the first count against the length. */
  public static Utf8Slice substring(Utf8Slice text, long start, long length) {
    if (length < 0) {
      throw new StowageException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return substring(text, start).take(start >= 1 ? length : Math.max(length + start, 1) - 1);
  }

  /** A negative count leaves out that many characters at the end. */
  public static Utf8Slice left(Utf8Slice text, long count) {
    return text.take(count >= 0 ? count : text.characters() + count);
  }

  /** A negative count leaves out that many characters at the start. */
  public static Utf8Slice right(Utf8Slice text, long count) {
    return text.drop(count >= 0 ? text.characters() - count : -Math.max(count, -Long.MAX_VALUE));
  }

  public static Utf8Slice trimStart(Utf8Slice text, Utf8Slice characters) {
    int at = text.from;
    while (at < text.to && contains(characters, text.between(at, text.after(at, 1)))) {
      at = text.after(at, 1);
    }
    return text.between(at, text.to);
  }

  public static Utf8Slice trimEnd(Utf8Slice text, Utf8Slice characters) {
    int at = text.to;
    while (at > text.from && contains(characters, text.between(text.before(at), at))) {
      at = text.before(at);
    }
    return text.between(text.from, at);
  }

  /** Where the part first occurs, in characters from 1; or 0. */
  public static int position(Utf8Slice text, Utf8Slice part) {
    int at = text.find(part, text.from);
    return at < 0 ? 0 : text.between(text.from, at).characters() + 1;
  }

  /** Fields count from 1, or from the end if negative. */
  public static Utf8Slice splitPart(Utf8Slice text, Utf8Slice delimiter, long field) {
    if (field == 0) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    long wanted = field > 0 ? field : fields(text, delimiter) + 1 + field;
    int start = text.from;
    for (long current = 1; current <= wanted; current++) {
      int end = nextDelimiter(text, delimiter, start);
      if (current == wanted) {
        return text.between(start, end < 0 ? text.to : end);
      }
      if (end < 0) {
        break;
      }
      start = end + delimiter.octets();
    }
    return text.take(0);
  }

  static int nextDelimiter(Utf8Slice text, Utf8Slice delimiter, int position) {
    return delimiter.octets() == 0 ? -1 : text.find(delimiter, position);
  }

  private static long fields(Utf8Slice text, Utf8Slice delimiter) {
    long count = 1;
    for (int at = nextDelimiter(text, delimiter, text.from);
        at >= 0;
        at = nextDelimiter(text, delimiter, at + delimiter.octets())) {
      count++;
    }
    return count;
  }

  private static boolean contains(Utf8Slice characters, Utf8Slice character) {
    return characters.find(character, characters.from) >= 0;
  }

  /** Adds the parts between the delimiters to an array. An empty text has no parts. */
  public static void split(Utf8Slice text, Utf8Slice delimiter, ArrayWriter parts) {
    int start = text.from;
    for (int at;
        delimiter.octets() > 0 && (at = text.find(delimiter, start)) >= 0;
        start = at + delimiter.octets()) {
      parts.addString(text.bytes, start, at);
    }
    if (text.octets() > 0) {
      parts.addString(text.bytes, start, text.to);
    }
  }
}
