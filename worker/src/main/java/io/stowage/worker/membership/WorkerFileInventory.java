package io.stowage.worker.membership;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.storage.read.StoredFileRecognizer;
import io.stowage.storage.store.FileInventoryEntry;
import io.stowage.storage.store.LocalDataFileStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Lists, checks and deletes a worker's synced files, for reporting them to the catalog and
 * collecting garbage.
 */
public interface WorkerFileInventory {
  List<FileId> list();

  boolean has(FileId file);

  /** Whether a file's contents show that a worker has written it. */
  default boolean recognizes(FileId file) {
    return has(file);
  }

  /** Reads these files whole, and gives those that are missing or damaged. */
  CompletableFuture<List<FileId>> verify(List<DataFile> files);

  void delete(FileId file);

  /** How many disks have been lost. Each takes files out of the list that nobody deleted. */
  default int lostDisks() {
    return 0;
  }

  static WorkerFileInventory of(
      LocalDataFileStore store,
      Function<List<DataFile>, CompletableFuture<List<FileId>>> verifier) {
    return new WorkerFileInventory() {
      @Override
      public List<FileId> list() {
        return store.inventory().stream()
            .filter(FileInventoryEntry::synced)
            .map(FileInventoryEntry::id)
            .toList();
      }

      @Override
      public boolean has(FileId file) {
        return store.untilDiskIsGivenUp(file, () -> store.hasSynced(file));
      }

      @Override
      public boolean recognizes(FileId file) {
        return StoredFileRecognizer.recognizes(store, file);
      }

      @Override
      public CompletableFuture<List<FileId>> verify(List<DataFile> files) {
        return verifier.apply(files);
      }

      @Override
      public void delete(FileId file) {
        var _ =
            store.untilDiskIsGivenUp(
                file,
                () -> {
                  store.delete(file);
                  return file;
                });
      }

      @Override
      public int lostDisks() {
        return store.disks().failures();
      }
    };
  }
}
