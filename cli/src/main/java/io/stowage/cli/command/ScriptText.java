package io.stowage.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads statements as UTF-8, and refuses other bytes, which would be stored as other text. */
final class ScriptText {
  private ScriptText() {}

  static String read(Path file) throws IOException {
    return decode(file.toString(), Files.readAllBytes(file));
  }

  static String readStandardInput() throws IOException {
    return decode("the standard input", System.in.readAllBytes());
  }

  private static String decode(String source, byte[] bytes) throws IOException {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new IOException(source + " is not UTF-8", e);
    }
  }
}
