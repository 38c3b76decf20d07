package io.stowage.storage.read;

import io.stowage.model.stage.Source;
import io.stowage.model.table.DataFile;
import io.stowage.storage.store.DamagedFileException;
import io.stowage.storage.store.FileStore;
import io.stowage.storage.store.OpenFile;

/** Opens scans of the files in one store. Safe for many threads, which share its cache. */
public final class TableReader {
  private static final long INDEX_CACHE_BYTES = 16 << 20;
  private static final int CACHES_PER_HEAP = 32;

  private final FileStore store;
  private final IndexCache indexes =
      new IndexCache(
          Math.min(INDEX_CACHE_BYTES, Runtime.getRuntime().maxMemory() / CACHES_PER_HEAP));

  public TableReader(FileStore store) {
    this.store = store;
  }

  public FileScan open(ScanSpec spec, DataFile file) {
    return open(spec, file, Source.Stretch.WHOLE);
  }

  /**
   * Opens a file and checks its stamp. This and the scan throw {@link DamagedFileException} on any
   * sign that the file is not as it was written.
   */
  public FileScan open(ScanSpec spec, DataFile file, Source.Stretch stretch) {
    OpenFile opened = store.open(file);
    try {
      return new FileScan(spec, opened, indexes, stretch);
    } catch (RuntimeException e) {
      opened.close();
      throw e;
    }
  }
}
