package io.stowage.storage.store;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import java.nio.ByteBuffer;

/**
 * Writes a replica that is being received from another worker. Closing it before {@link #complete}
 * leaves nothing behind.
 */
public final class ReplicaFileWriter implements AutoCloseable {
  private final DataFile expected;
  private final LocalFileWriter target;

  ReplicaFileWriter(DataFile expected, LocalFileWriter target) {
    this.expected = expected;
    this.target = target;
  }

  public void write(ByteBuffer chunk) {
    if (target.size() + chunk.remaining() > expected.size()) {
      throw rejected("more than its %d bytes".formatted(expected.size()));
    }
    target.write(chunk);
  }

  /** Adds the replica to the store if its size and checksum are right. It is not yet synced. */
  public void complete() {
    if (target.size() != expected.size()) {
      throw rejected("%d of its %d bytes".formatted(target.size(), expected.size()));
    }
    if (target.checksum() != expected.checksum()) {
      throw rejected("the wrong checksum");
    }
    target.complete();
  }

  private StowageException rejected(String problem) {
    return new StowageException(
        SqlState.DATA_CORRUPTED,
        "a copy of file %s arrived with %s; send it again".formatted(expected.id(), problem));
  }

  @Override
  public void close() {
    target.close();
  }
}
