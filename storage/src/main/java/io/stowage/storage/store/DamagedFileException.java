package io.stowage.storage.store;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.FileId;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Thrown when this worker's replica of a file is missing or corrupt. Another replica may still be
 * intact.
 */
public final class DamagedFileException extends StowageException {
  private final transient FileId file;

  private DamagedFileException(
      SqlState state, FileId file, String problem, @Nullable Throwable cause) {
    super(
        state, "file %s %s; it must be restored from another copy".formatted(file, problem), cause);
    this.file = file;
  }

  public static DamagedFileException missing(FileId file) {
    return new DamagedFileException(SqlState.UNDEFINED_FILE, file, "is missing", null);
  }

  public static DamagedFileException corrupt(FileId file, String evidence) {
    return new DamagedFileException(SqlState.DATA_CORRUPTED, file, "is corrupt: " + evidence, null);
  }

  public static DamagedFileException hung(FileId file) {
    return new DamagedFileException(
        SqlState.IO_ERROR, file, "cannot be read: the disk does not answer", null);
  }

  static DamagedFileException unreadable(FileId file, IOException cause) {
    return new DamagedFileException(SqlState.IO_ERROR, file, "cannot be read: " + cause, cause);
  }

  public FileId file() {
    return file;
  }
}
