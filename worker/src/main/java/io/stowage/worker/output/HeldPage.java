package io.stowage.worker.output;

import io.stowage.columns.row.RowPage;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.type.DataType;
import io.stowage.storage.disk.ByteRange;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A page of a task output. Readers take views of it, so it can be closed or moved to disk at any
 * time. Safe for many threads.
 */
final class HeldPage implements CloseableResource {
  private final List<DataType> types;
  private final int rows;
  private final long bytes;
  private final BlockFile file;
  private @Nullable RowPage page;
  private @Nullable ByteRange onDisk;

  HeldPage(RowPage page, BlockFile file) {
    this.page = page;
    this.file = file;
    this.types = page.types();
    this.rows = page.rows();
    this.bytes = page.retainedBytes();
  }

  int rows() {
    return rows;
  }

  /** Its size while it is in memory. */
  long bytes() {
    return bytes;
  }

  /** A view of some of its columns, which the caller must close. */
  RowPage open(int[] positions) {
    ByteRange range;
    synchronized (this) {
      if (page != null) {
        return page.project(positions);
      }
      range = onDisk;
    }
    if (range == null) {
      throw BlockFile.released();
    }
    try (var read = (BlockRows.Packed) new ShuffleBlockCodec(types).decode(file.read(range))) {
      return read.pages().getFirst().project(positions);
    }
  }

  /** Writes the page as it lies, so that the blocks which refer to it stay what they are. */
  void moveToDisk() {
    try (RowPage view = open(IntStream.range(0, types.size()).toArray())) {
      ByteRange range =
          file.append(ShuffleBlockCodec.encodePacked(new BlockRows.Packed(List.of(view), 1)));
      synchronized (this) {
        onDisk = range;
        close();
      }
    }
  }

  @Override
  public synchronized void close() {
    if (page != null) {
      page.close();
      page = null;
    }
  }
}
