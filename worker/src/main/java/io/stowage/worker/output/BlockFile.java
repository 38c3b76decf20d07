package io.stowage.worker.output;

import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.storage.disk.ByteRange;
import io.stowage.storage.disk.DiskErrors;
import io.stowage.storage.disk.TempFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of blocks, which is created at the first write and counts against its user's
 * quota. Any thread may use it.
 */
final class BlockFile implements CloseableResource {
  private final TaskOutputMemoryBudget space;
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
      written().readNearOthers(range.position(), block);
    } catch (IOException e) {
      throw DiskErrors.of("read a task's output in " + space.folders(), e);
    }
    return block.array();
  }

  private synchronized TempFile written() {
    requireOpen();
    return Objects.requireNonNull(file);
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
