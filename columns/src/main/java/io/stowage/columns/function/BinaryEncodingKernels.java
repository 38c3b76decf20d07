package io.stowage.columns.function;

import io.stowage.columns.text.Utf8Slice;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** The kernels of encode, decode, convert_to and convert_from. */
final class BinaryEncodingKernels {
  private static final int BASE64_LINE = 76;
  private static final Pattern SPACE = Pattern.compile("\\s");

  private BinaryEncodingKernels() {}

  static void encode(KernelArguments in, int row, TextVectorBuilder out) {
    TextVector values = in.texts(0);
    byte[] bytes = Arrays.copyOfRange(values.bytes(), values.start(row), values.end(row));
    String format = in.texts(1).string(row);
    Utf8Slice.of(
            switch (format) {
              case "hex" -> HexFormat.of().formatHex(bytes);
              case "base64" -> base64(bytes);
              case "escape" -> escaped(bytes);
              default -> utf8(bytes);
            })
        .writeTo(out);
  }

  static void decode(KernelArguments in, int row, TextVectorBuilder out) {
    String text = in.texts(0).string(row);
    byte[] bytes =
        switch (in.texts(1).string(row)) {
          case "hex" -> parsed("\\x" + text);
          case "base64" -> fromBase64(text);
          case "escape" -> parsed(text.startsWith("\\x") ? "\\" : text);
          default -> text.getBytes(StandardCharsets.UTF_8);
        };
    out.extend(bytes, 0, bytes.length);
  }

  private static byte[] parsed(String literal) {
    return ((Value.Binary) ValueTextFormat.parse(DataType.BYTEA, literal)).bytes();
  }

  /** PostgreSQL ends every full line, even the last. */
  private static String base64(byte[] bytes) {
    String lines = Base64.getMimeEncoder(BASE64_LINE, new byte[] {'\n'}).encodeToString(bytes);
    return bytes.length > 0 && bytes.length % (BASE64_LINE / 4 * 3) == 0 ? lines + "\n" : lines;
  }

  private static byte[] fromBase64(String text) {
    String digits = SPACE.matcher(text).replaceAll("");
    try {
      if (digits.length() % 4 == 0) {
        return Base64.getDecoder().decode(digits);
      }
    } catch (IllegalArgumentException e) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid symbol in base64 text", e);
    }
    throw new StowageException(SqlState.INVALID_PARAMETER_VALUE, "invalid base64 end sequence");
  }

  private static String escaped(byte[] bytes) {
    StringBuilder text = new StringBuilder();
    for (byte b : bytes) {
      text.append(
          b <= 0 ? "\\%03o".formatted(b & 0xFF) : b == '\\' ? "\\\\" : Character.toString(b));
    }
    return text.toString();
  }

  private static String utf8(byte[] bytes) {
    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return ((Value.Text) ValueTextFormat.parse(DataType.TEXT, text)).value();
    } catch (CharacterCodingException e) {
      throw new StowageException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"", e);
    }
  }
}
