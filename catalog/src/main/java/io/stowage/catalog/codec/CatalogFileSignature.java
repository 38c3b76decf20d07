package io.stowage.catalog.codec;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The magic bytes at the start of the catalog's own files. Builds from before the formats had
 * versions did not write them.
 */
public final class CatalogFileSignature {
  private static final byte[] BYTES = "stowage\n".getBytes(StandardCharsets.US_ASCII);

  private CatalogFileSignature() {}

  public static void write(OutputStream out) throws IOException {
    out.write(BYTES);
  }

  /**
   * Throws unless the signature comes next. Verify the file's checksum first, so that a damaged
   * file is not reported as one of an old format.
   */
  public static void require(InputStream in, String file) throws IOException {
    if (!Arrays.equals(in.readNBytes(BYTES.length), BYTES)) {
      throw new StowageException(
          SqlState.PROTOCOL_VIOLATION,
          "%s was written by a build from before the catalog's formats had versions, and this release cannot read it; export the tables with that build, and import them into a new cluster"
              .formatted(file));
    }
  }
}
