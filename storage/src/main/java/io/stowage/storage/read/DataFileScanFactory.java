package io.stowage.storage.read;

import io.stowage.model.stage.TaskInput;
import io.stowage.model.table.DataFile;
import io.stowage.storage.deletion.DeletionVector;
import io.stowage.storage.store.DamagedFileException;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.store.LocalFileReader;

/** Opens scans of the files in one store. Safe for many threads, which share its cache. */
public final class DataFileScanFactory {
  private static final long INDEX_CACHE_BYTES = 16 << 20;
  private static final int CACHES_PER_HEAP = 32;

  private final LocalDataFileStore store;
  private final FileIndexCache indexes =
      new FileIndexCache(
          Math.min(INDEX_CACHE_BYTES, Runtime.getRuntime().maxMemory() / CACHES_PER_HEAP));

  public DataFileScanFactory(LocalDataFileStore store) {
    this.store = store;
  }

  public DataFileScanner open(PreparedScan spec, DataFile file) {
    return open(spec, file, TaskInput.Portion.WHOLE);
  }

  /**
   * Opens a file and checks its stamp. This and the scan throw {@link DamagedFileException} on any
   * sign that the file is not as it was written.
   */
  public DataFileScanner open(PreparedScan spec, DataFile file, TaskInput.Portion portion) {
    return open(spec, file, portion, 0);
  }

  /** Likewise, for a scan that may read row ids. */
  public DataFileScanner open(
      PreparedScan spec, DataFile file, TaskInput.Portion portion, long firstRowId) {
    FileRowPositions positions = new FileRowPositions(firstRowId, DeletionVector.of(file, store));
    LocalFileReader opened = store.open(file);
    try {
      return new DataFileScanner(spec, opened, indexes, portion, positions);
    } catch (RuntimeException e) {
      opened.close();
      throw e;
    }
  }
}
