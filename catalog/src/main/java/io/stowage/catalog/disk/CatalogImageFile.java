package io.stowage.catalog.disk;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * Reads and writes snapshot and backup files. Each holds an image of the catalog, followed by its
 * CRC32C.
 */
public final class CatalogImageFile {
  private CatalogImageFile() {}

  public static void write(CatalogImage image, OutputStream out) throws IOException {
    CRC32C checksum = new CRC32C();
    image.writeTo(new CheckedOutputStream(out, checksum));
    out.write(Ints.toByteArray((int) checksum.getValue()));
  }

  public static void write(CatalogImage image, Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      write(image, out);
    }
    DurableFileOperations.sync(file);
  }

  /** Verifies the checksum of the whole file before it decodes any of it. */
  public static CatalogImage read(Path file) throws IOException {
    verify(file);
    try (InputStream in = Files.newInputStream(file)) {
      return CatalogImage.readFrom(ByteStreams.limit(in, Files.size(file) - Integer.BYTES));
    }
  }

  public static void verify(Path file) throws IOException {
    if (!isWhole(file)) {
      throw new StowageException(
          SqlState.DATA_CORRUPTED,
          "%s is damaged, or is not an image of a catalog".formatted(file));
    }
  }

  public static boolean isWhole(Path file) throws IOException {
    CRC32C checksum = new CRC32C();
    try (InputStream in = Files.newInputStream(file)) {
      ByteStreams.exhaust(
          new CheckedInputStream(
              ByteStreams.limit(in, Math.max(0, Files.size(file) - Integer.BYTES)), checksum));
      return Arrays.equals(in.readAllBytes(), Ints.toByteArray((int) checksum.getValue()));
    }
  }
}
