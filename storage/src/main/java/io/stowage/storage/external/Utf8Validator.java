package io.stowage.storage.external;

import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.storage.encoding.LittleEndianBytes;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/**
 * Validates text that comes from outside. The rest of the system relies on valid UTF-8 without zero
 * bytes.
 */
final class Utf8Validator {
  private Utf8Validator() {}

  /** Whether all the bytes are from 1 to 127. */
  static boolean isAscii(byte[] bytes, int from, int to) {
    long signs = 0;
    int at = from;
    for (; at <= to - Long.BYTES; at += Long.BYTES) {
      long word = LittleEndianBytes.getLong(bytes, at);
      signs |= word | (word - 0x0101010101010101L);
    }
    for (; at < to; at++) {
      signs |= bytes[at] | (bytes[at] - 1);
    }
    return (signs & 0x8080808080808080L) == 0;
  }

  static TextVector checked(TextVector text) {
    check(text.entries());
    return text;
  }

  static void check(TextEntryBuffer entries) {
    int[] offsets = entries.offsets();
    if (!isAscii(entries.bytes(), offsets[0], offsets[entries.count()])) {
      for (int entry = 0; entry < entries.count(); entry++) {
        check(entries.bytes(), offsets[entry], offsets[entry + 1]);
      }
    }
  }

  static void check(byte[] bytes, int from, int to) {
    if (isAscii(bytes, from, to)) {
      return;
    }
    // Decoding to a string is much faster than creating a strict decoder, and a replacement
    // character shows where that decoder might fail.
    String text = new String(bytes, from, to - from, StandardCharsets.UTF_8);
    if (text.indexOf('\0') >= 0) {
      throw invalid((byte) 0);
    }
    if (text.indexOf('\uFFFD') >= 0) {
      ByteBuffer rest = ByteBuffer.wrap(bytes, from, to - from);
      try {
        StandardCharsets.UTF_8.newDecoder().decode(rest);
      } catch (CharacterCodingException _) {
        throw invalid(rest.get());
      }
    }
  }

  private static StowageException invalid(byte first) {
    return new StowageException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"UTF8\": 0x%02x".formatted(first));
  }
}
