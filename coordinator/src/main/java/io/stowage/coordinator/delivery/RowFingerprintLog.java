package io.stowage.coordinator.delivery;

import com.google.common.collect.AbstractIterator;
import io.stowage.coordinator.copyin.ChecksummedSpoolFile;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The fingerprints of a sequence of rows. All but the latest are in a file. It is for one thread,
 * but any may close it.
 */
final class RowFingerprintLog implements AutoCloseable {
  private static final int ROWS_PER_CHUNK = 1 << 16;

  /** A whole number of the file's blocks, so that each chunk can be read as soon as it is added. */
  static final int CHUNK_BYTES = ROWS_PER_CHUNK * RowFingerprint.BYTES;

  private static final long SPARE_DISK_BYTES = 256 << 20;

  private final Path folder;
  private volatile Optional<ChecksummedSpoolFile> file = Optional.empty();
  private volatile boolean closed;
  private ByteBuffer latest = ByteBuffer.allocate(RowFingerprint.BYTES);
  private int size;

  RowFingerprintLog(Path folder) {
    this.folder = folder;
  }

  int size() {
    return size;
  }

  /** After a failure, the log can only be closed. */
  void addAll(List<RowFingerprint> rows) throws IOException {
    for (RowFingerprint row : rows) {
      if (latest.position() == CHUNK_BYTES) {
        writeChunk();
      } else if (!latest.hasRemaining()) {
        latest = ByteBuffer.allocate(2 * latest.capacity()).put(latest.flip());
      }
      latest.putLong(row.hash()).putInt(row.check());
      size++;
    }
  }

  private void writeChunk() throws IOException {
    if (file.isEmpty()) {
      file = Optional.of(ChecksummedSpoolFile.createIn(folder));
    }
    if (closed || file.get().usableSpace() < SPARE_DISK_BYTES) {
      throw new IOException("the fingerprints cannot be kept in " + folder);
    }
    file.get().append(latest.array());
    latest.clear();
  }

  /** Nothing may be added while it is in use. */
  Iterator<RowFingerprint> iterator() {
    return new AbstractIterator<>() {
      private ByteBuffer chunk = ByteBuffer.allocate(0);
      private long row;

      @Override
      protected @Nullable RowFingerprint computeNext() {
        if (row == size) {
          return endOfData();
        }
        if (!chunk.hasRemaining()) {
          chunk = size - row <= ROWS_PER_CHUNK ? latest.duplicate().flip() : readChunk(row);
        }
        row++;
        return new RowFingerprint(chunk.getLong(), chunk.getInt());
      }
    };
  }

  private ByteBuffer readChunk(long firstRow) {
    try {
      return ByteBuffer.wrap(file.orElseThrow().read(firstRow * RowFingerprint.BYTES, CHUNK_BYTES));
    } catch (IOException e) {
      throw new StowageException(
          SqlState.IO_ERROR, "the coordinator cannot read its disk; send the query again: " + e, e);
    }
  }

  @Override
  public void close() {
    closed = true;
    file.ifPresent(ChecksummedSpoolFile::delete);
  }
}
