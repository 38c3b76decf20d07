package io.stowage.storage.store;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.FileId;
import java.nio.ByteBuffer;

/**
 * Writes a replica that is being received from another worker. Closing it before {@link #complete}
 * leaves nothing behind.
 */
public final class ReplicaFileWriter implements AutoCloseable {
  private final FileId id;
  private final LocalFileWriter target;

  ReplicaFileWriter(FileId id, LocalFileWriter target) {
    this.id = id;
    this.target = target;
  }

  public void write(ByteBuffer chunk) {

    target.write(chunk);
  }

  /** Adds the replica to the store if its size and checksum are right. It is not yet synced. */
  public void complete(long size, int checksum) {
    if (target.size() != size) {
      throw rejected("%d of its %d bytes".formatted(target.size(), size));
    }
    if (target.checksum() != checksum) {
      throw rejected("the wrong checksum");
    }
    target.complete();
  }

  private StowageException rejected(String problem) {
    return new StowageException(
        SqlState.DATA_CORRUPTED,
        "a copy of file %s arrived with %s; send it again".formatted(id, problem));
  }

  @Override
  public void close() {
    target.close();
  }
}
