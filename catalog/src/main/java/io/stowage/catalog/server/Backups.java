package io.stowage.catalog.server;

import io.stowage.catalog.disk.ImageFile;
import io.stowage.catalog.state.CatalogState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The image of the one backup that is being fetched, in a file that vanishes with the process. */
final class Backups {
  private static final int STRETCH_BYTES = 1 << 20;

  private final Path file;
  private long backup;
  private @Nullable FileChannel image;

  Backups(Path folder) {
    file = folder.resolve("backup.part");
  }

  /** Ends the backup before it, whose reader must start again. */
  synchronized void begin(long number, CatalogState state) throws IOException {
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
    ImageFile.write(state.image(), Channels.newOutputStream(image));
  }

  /** The bytes from {@code offset} on, if that backup is the present one. None follow the last. */
  synchronized Optional<ByteBuffer> stretch(long number, long offset) throws IOException {
    if (image == null || number != backup) {
      return Optional.empty();
    }
    ByteBuffer bytes = ByteBuffer.allocate(STRETCH_BYTES);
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
