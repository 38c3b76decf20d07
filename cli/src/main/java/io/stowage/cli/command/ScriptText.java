package io.stowage.cli.command;

import io.stowage.model.type.TextEncodings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/**
 * Reads statements, without any byte order mark. It refuses bytes that their encoding cannot have,
 * which would be stored as other text.
 */
final class ScriptText {
  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Of the files of statements. Default: UTF-8.")
  String encoding = "UTF-8";

  String read(Path file) throws IOException {
    return decode(file.toString(), Files.readAllBytes(file));
  }

  String readStandardInput() throws IOException {
    return decode("the standard input", System.in.readAllBytes());
  }

  private String decode(String source, byte[] bytes) throws IOException {
    Charset charset = TextEncodings.named(encoding);
    try {
      String text = charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.startsWith("\uFEFF") ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw new IOException(
          "%s is not %s; name its encoding, as in --encoding windows-1252"
              .formatted(source, charset),
          e);
    }
  }
}
