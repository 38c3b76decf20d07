package io.stowage.worker.member;

import io.stowage.model.table.FileId;
import io.stowage.storage.store.FileStore;
import io.stowage.storage.store.StoredFile;
import java.nio.file.Files;
import java.util.List;

/**
 * Lists and deletes a worker's synced files, for reporting them to the catalog and collecting
 * garbage.
 */
public interface Shelf {
  List<FileId> list();

  boolean has(FileId file);

  void delete(FileId file);

  static Shelf of(FileStore store) {
    return new Shelf() {
      @Override
      public List<FileId> list() {
        return store.inventory().stream().filter(StoredFile::synced).map(StoredFile::id).toList();
      }

      @Override
      public boolean has(FileId file) {
        return Files.exists(store.pathOf(file));
      }

      @Override
      public void delete(FileId file) {
        store.delete(file);
      }
    };
  }
}
