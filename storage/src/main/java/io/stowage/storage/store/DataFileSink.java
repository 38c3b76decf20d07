package io.stowage.storage.store;

import io.stowage.model.table.FileId;

/** Takes the files that a task writes. */
public interface DataFileSink {
  DataFileOutput create(FileId id);

  /** Deletes a complete file if it is there. */
  void delete(FileId id);
}
