package io.stowage.storage.read;

import io.stowage.model.error.StowageException;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.storage.deletion.DeletionVector;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.store.LocalFileReader;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/** Tells a worker's files from others that merely have such names, without the catalog's help. */
public final class StoredFileRecognizer {
  private StoredFileRecognizer() {}

  /**
   * Whether this is a table file that was written under its present name, or a deletion vector,
   * which does not record its name.
   */
  public static boolean recognizes(LocalDataFileStore store, FileId id) {
    try {
      long size = Files.size(store.pathOf(id));
      try (LocalFileReader file =
          store.open(new DataFile(id, RoutingInterval.ALL, 0, 0, size, 0, List.of()))) {
        var buffer = new FileReadBuffer(file, 0);
        if (!DeletionVector.mayBeginWith(buffer.fetch(0, Integer.BYTES, size).takeInt())) {
          var _ = FileIndexCache.load(file, buffer);
        }
        return true;
      }
    } catch (IOException | StowageException _) {
      return false;
    }
  }
}
