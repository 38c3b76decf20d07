package io.stowage.storage.external;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Reader;
import java.io.Writer;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Text of another encoding as UTF-8. Invalid bytes become NUL, which no value may have, so they are
 * refused with their line and column.
 */
final class TranscodingInputStream extends ChunkedInputStream {
  private final Reader source;
  private final char[] characters = new char[1 << 14];
  private final ByteArrayOutputStream encoded = new ByteArrayOutputStream();
  private final Writer encoder = new OutputStreamWriter(encoded, StandardCharsets.UTF_8);

  TranscodingInputStream(InputStream bytes, Charset encoding) {
    super(bytes);
    this.source =
        new InputStreamReader(
            bytes,
            encoding
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith("\0"));
  }

  @Override
  byte @Nullable [] nextChunk() throws IOException {
    int count = source.read(characters);
    if (count < 0) {
      return null;
    }
    encoded.reset();
    encoder.write(characters, 0, count);
    encoder.flush();
    return encoded.toByteArray();
  }
}
