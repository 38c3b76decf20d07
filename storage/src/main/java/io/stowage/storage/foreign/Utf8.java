package io.stowage.storage.foreign;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Keeps out bytes that are not text, since everything inside relies on valid UTF-8. */
final class Utf8 {
  private Utf8() {}

  static void check(byte[] bytes, int from, int to) {
    boolean ascii = true;
    for (int at = from; at < to; at++) {
      if (bytes[at] == 0) {
        throw invalid(": 0x00");
      }
      ascii &= bytes[at] > 0;
    }
    if (!ascii) {
      try {
        StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, from, to - from));
      } catch (CharacterCodingException _) {
        throw invalid("");
      }
    }
  }

  private static StowageException invalid(String detail) {
    return new StowageException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"UTF8\"" + detail);
  }
}
