package io.stowage.worker.output;

import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.storage.disk.ByteRange;
import io.stowage.storage.disk.DiskErrors;
import io.stowage.storage.disk.TempFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of blocks, which is created at the first write and counts against its user's
 * quota. Any thread may use it.
 *
 * <p>Hundreds of receivers each read small pieces of it, but neighbours read neighbouring pieces at
 * about the same time. So the first read in each window brings all of that into the page cache.
 */
final class BlockFile implements CloseableResource {
  private static final int WINDOW_BYTES = 2 << 20;

  private final TaskOutputMemoryBudget space;
  private final BitSet announcedWindows = new BitSet();
  private @Nullable TempFile file;
  private long size;
  private long charged;
  private boolean exempt;
  private boolean closed;

  BlockFile(TaskOutputMemoryBudget space) {
    this.space = space;
  }

  /** Only one thread at a time may append. */
  ByteRange append(byte[] block) {
    try {
      long position = fileFor(block.length).append(ByteBuffer.wrap(block));
      space.spills().add(block.length);
      return new ByteRange(position, block.length);
    } catch (IOException e) {
      throw DiskErrors.of("store a task's output in " + space.folders(), e);
    }
  }

  private synchronized TempFile fileFor(int bytes) throws IOException {
    requireOpen();
    if (!exempt) {
      space.account().charge(bytes);
      charged += bytes;
    }
    size += bytes;
    if (file == null) {
      file = space.folders().create(".held");
    }
    return file;
  }

  byte[] read(ByteRange range) {
    ByteBuffer block = ByteBuffer.allocate(Math.toIntExact(range.length()));
    try {
      announce(range).read(range.position(), block);
    } catch (IOException e) {
      throw DiskErrors.of("read a task's output in " + space.folders(), e);
    }
    return block.array();
  }

  private synchronized TempFile announce(ByteRange range) {
    requireOpen();
    TempFile source = Objects.requireNonNull(file);
    for (long window = range.position() / WINDOW_BYTES;
        window * WINDOW_BYTES < range.end();
        window++) {
      if (!announcedWindows.get((int) window)) {
        announcedWindows.set((int) window);
        long start = window * WINDOW_BYTES;
        source.willRead(List.of(new ByteRange(start, Math.min(WINDOW_BYTES, size - start))));
      }
    }
    return source;
  }

  synchronized long size() {
    return size;
  }

  /** From now on, nothing of this file counts against the quota. */
  synchronized void exempt() {
    exempt = true;
    space.account().release(charged);
    charged = 0;
  }

  @Override
  public synchronized void close() {
    closed = true;
    exempt();
    size = 0;
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw DiskErrors.of("delete a task's output in " + space.folders(), e);
    }
  }

  private void requireOpen() {
    if (closed) {
      throw released();
    }
  }

  static StowageException released() {
    return new StowageException(
        SqlState.QUERY_CANCELED, "the task's output has already been released");
  }
}
