package io.stowage.columns.text;

import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;

/** SQL functions that compute new text. Those that take a builder append to its unfinished row. */
public final class TextTransformFunctions {

  private static final int CASE_BIT = 'a' - 'A';

  private TextTransformFunctions() {}

  public static TextVector lower(TextVector text) {
    return flipCase(text, 'A');
  }

  public static TextVector upper(TextVector text) {
    return flipCase(text, 'a');
  }

  public static Utf8Slice capitalize(Utf8Slice text) {
    byte[] bytes = Arrays.copyOfRange(text.bytes, text.from, text.to);
    boolean inWord = false;
    for (int i = 0; i < bytes.length; i++) {
      int lower = bytes[i] | CASE_BIT;
      boolean letter = 'a' <= lower && lower <= 'z';
      if (letter) {
        bytes[i] = (byte) (inWord ? lower : lower - CASE_BIT);
      }
      inWord = letter || ('0' <= bytes[i] && bytes[i] <= '9');
    }
    return new Utf8Slice(bytes, 0, bytes.length);
  }

  /**
   * Writes the padding that brings {@code text} to {@code length} characters, made of repeats of
   * {@code fill}.
   */
  public static void padding(Utf8Slice text, long length, Utf8Slice fill, TextVectorBuilder out) {
    long missing = Math.max(length, 0) - text.characters();
    int unit = fill.characters();
    if (missing > 0 && unit > 0) {
      repeat(fill, missing / unit, out);
      fill.take(missing % unit).writeTo(out);
    }
  }

  public static void repeat(Utf8Slice text, long count, TextVectorBuilder out) {
    out.extendRepeatedly(text.bytes, text.from, text.to, count);
  }

  public static void replace(
      Utf8Slice text, Utf8Slice old, Utf8Slice replacement, TextVectorBuilder out) {
    int start = text.from;
    for (int at = SubstringFunctions.nextDelimiter(text, old, start);
        at >= 0;
        at = SubstringFunctions.nextDelimiter(text, old, start)) {
      text.between(start, at).writeTo(out);
      replacement.writeTo(out);
      start = at + old.octets();
    }
    text.between(start, text.to).writeTo(out);
  }

  public static void translate(
      Utf8Slice text, Utf8Slice old, Utf8Slice replacements, TextVectorBuilder out) {
    int copied = text.from;
    for (int at = text.from; at < text.to; at++) {
      if (!Utf8Slice.isContinuation(text.bytes[at]) && mayHaveByte(old, text.bytes[at])) {
        Utf8Slice character = text.between(at, text.after(at, 1));
        int position = SubstringFunctions.position(old, character);
        if (position != 0) {
          out.extend(text.bytes, copied, at);
          SubstringFunctions.substring(replacements, position, 1).writeTo(out);
          copied = character.to;
        }
      }
    }
    out.extend(text.bytes, copied, text.to);
  }

  /** A long text is left to the search that can be cancelled. */
  private static boolean mayHaveByte(Utf8Slice text, byte sought) {
    boolean found = text.octets() > Byte.MAX_VALUE;
    for (int at = text.from; at < text.to && !found; at++) {
      found = text.bytes[at] == sought;
    }
    return found;
  }

  public static void reverse(Utf8Slice text, TextVectorBuilder out) {
    for (int at = text.to; at > text.from; at = text.before(at)) {
      text.between(text.before(at), at).writeTo(out);
    }
  }

  /** The first character's code point, or 0. */
  public static int ascii(Utf8Slice text) {
    return text.octets() == 0 ? 0 : text.take(1).toString().codePointAt(0);
  }

  public static Utf8Slice character(long code) {
    if (code <= 0
        || code > Character.MAX_CODE_POINT
        || Character.getType((int) code) == Character.SURROGATE) {
      throw new StowageException(
          code < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
          "no character has the code " + code);
    }
    return Utf8Slice.of(Character.toString((int) code));
  }

  public static TextVector md5(TextVector text) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new StowageException(SqlState.FEATURE_NOT_SUPPORTED, "this JVM has no MD5", e);
    }
    TextVectorBuilder builder = new TextVectorBuilder(text.size(), 32L * text.size());
    for (int row = 0; row < text.size(); row++) {
      digest.update(text.bytes(), text.start(row), text.length(row));
      builder.append(HexFormat.of().formatHex(digest.digest()));
    }
    return builder.build();
  }

  /** Changes the case of the 26 letters from {@code first} on, in one pass over all the rows. */
  private static TextVector flipCase(TextVector text, char first) {
    TextVector flat = text.codes() == null ? text : text.flatten();
    int[] offsets = Arrays.copyOf(flat.entries().offsets(), flat.size() + 1);
    int base = offsets[0];
    byte[] bytes = Arrays.copyOfRange(flat.bytes(), base, offsets[flat.size()] + Long.BYTES);
    flipCase(bytes, first);
    for (int row = 0; row < offsets.length; row++) {
      offsets[row] -= base;
    }
    return TextVector.flat(bytes, offsets, null, flat.size());
  }

  /**
   * Processes eight bytes at a time. Adding a constant sets a byte's top bit exactly if the byte is
   * at least a given value.
   */
  private static void flipCase(byte[] bytes, char first) {
    long fromFirst = Utf8Slice.LOW_BITS * (0x80 - first);
    long pastLast = Utf8Slice.LOW_BITS * (0x80 - first - 26);
    for (int at = 0; at <= bytes.length - Long.BYTES; at += Long.BYTES) {
      long word = (long) Utf8Slice.WORDS.get(bytes, at);
      long low = word & ~Utf8Slice.HIGH_BITS;
      long letters = (low + fromFirst) & ~(low + pastLast) & ~word & Utf8Slice.HIGH_BITS;
      Utf8Slice.WORDS.set(bytes, at, word ^ (letters >>> 2));
    }
  }
}
