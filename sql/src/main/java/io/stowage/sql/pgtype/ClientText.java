package io.stowage.sql.pgtype;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Text from a client, which must be UTF-8 and, as in PostgreSQL, have no NUL. */
public final class ClientText {
  private ClientText() {}

  public static String decode(ByteBuffer bytes) {
    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
      if (text.indexOf(0) >= 0) {
        throw new CharacterCodingException();
      }
      return text;
    } catch (CharacterCodingException e) {
      throw new StowageException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "the client sent text that is not UTF-8, or holds a NUL",
          e);
    }
  }
}
