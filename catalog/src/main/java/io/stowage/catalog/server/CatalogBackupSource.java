package io.stowage.catalog.server;

import io.stowage.catalog.disk.CatalogImageFile;
import io.stowage.catalog.state.CatalogImage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Serves a backup to a client in chunks. The image is kept in a temporary file that is deleted when
 * the process ends. Only one backup is served at a time.
 */
final class CatalogBackupSource {
  private static final int CHUNK_BYTES = 1 << 20;

  private final Path file;
  private long backup;
  private @Nullable FileChannel image;

  CatalogBackupSource(Path folder) {
    file = folder.resolve("backup.part");
  }

  /** Starts a new backup. The reader of an earlier one must start again. */
  synchronized void begin(long number, CatalogImage state) throws IOException {
    end();
    backup = number;
    image =
        FileChannel.open(
            file,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    CatalogImageFile.write(state, Channels.newOutputStream(image));
  }

  /**
   * Returns the chunk at {@code offset}, or empty if that backup is no longer the current one. The
   * chunk after the last has no bytes.
   */
  synchronized Optional<ByteBuffer> chunk(long number, long offset) throws IOException {
    if (image == null || number != backup) {
      return Optional.empty();
    }
    ByteBuffer bytes = ByteBuffer.allocate(CHUNK_BYTES);
    if (image.read(bytes, offset) < 0) {
      end();
    }
    return Optional.of(bytes.flip());
  }

  private void end() throws IOException {
    if (image != null) {
      image.close();
      image = null;
    }
  }
}
