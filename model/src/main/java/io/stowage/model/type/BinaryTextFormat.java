package io.stowage.model.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;

/** Parses and formats BYTEA and UUID values as PostgreSQL does. */
final class BinaryTextFormat {
  private static final String HEX_PREFIX = "\\x";
  private static final String UUID_DIGITS = "\\p{XDigit}{4}(?:-?\\p{XDigit}{4}){7}";
  private static final Pattern UUID_FORMS =
      Pattern.compile(UUID_DIGITS + "|\\{" + UUID_DIGITS + "}");
  private static final Pattern OCTAL_BYTE = Pattern.compile("[0-3][0-7][0-7]");

  private BinaryTextFormat() {}

  static Value parseUuid(String text) {
    if (!UUID_FORMS.matcher(text).matches()) {
      throw new StowageException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax for type uuid: \"%s\"".formatted(text));
    }
    int brace = text.startsWith("{") ? 1 : 0;
    return new Value.Binary(
        text.substring(brace, text.length() - brace).replace("-", "").toLowerCase(Locale.ROOT));
  }

  static String formatUuid(String hex) {
    return new StringBuilder(hex)
        .insert(20, '-')
        .insert(16, '-')
        .insert(12, '-')
        .insert(8, '-')
        .toString();
  }

  static Value parseBytea(String text) {
    return text.startsWith(HEX_PREFIX) ? parseHex(text) : parseEscaped(text);
  }

  static String formatBytea(String hex) {
    return HEX_PREFIX + hex;
  }

  /** Space is allowed between bytes, but not within one. */
  private static Value parseHex(String text) {
    StringBuilder hex = new StringBuilder(text.length());
    for (int at = HEX_PREFIX.length(); at < text.length(); at++) {
      char c = text.charAt(at);
      if (HexFormat.isHexDigit(c)) {
        hex.append(Character.toLowerCase(c));
      } else if (hex.length() % 2 == 1 || " \t\r\n".indexOf(c) < 0) {
        throw new StowageException(
            SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal digit: \"%s\"".formatted(c));
      }
    }
    if (hex.length() % 2 == 1) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data: odd number of digits");
    }
    return new Value.Binary(hex.toString());
  }

  /** Characters stand for their UTF-8, and a backslash starts another or three octal digits. */
  private static Value parseEscaped(String text) {
    ByteBuffer bytes = ByteBuffer.allocate(text.getBytes(StandardCharsets.UTF_8).length);
    int at = 0;
    for (int slash = text.indexOf('\\'); slash >= 0; slash = text.indexOf('\\', at)) {
      bytes.put(text.substring(at, slash).getBytes(StandardCharsets.UTF_8));
      String next = text.substring(slash + 1, Math.min(text.length(), slash + 4));
      boolean isSlash = next.startsWith("\\");
      if (!isSlash && !OCTAL_BYTE.matcher(next).matches()) {
        throw new StowageException(
            SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type bytea");
      }
      bytes.put((byte) (isSlash ? '\\' : Integer.parseInt(next, 8)));
      at = slash + (isSlash ? 2 : 4);
    }
    bytes.put(text.substring(at).getBytes(StandardCharsets.UTF_8));
    return Value.Binary.of(Arrays.copyOf(bytes.array(), bytes.position()));
  }
}
