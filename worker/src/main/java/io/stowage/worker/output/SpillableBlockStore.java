package io.stowage.worker.output;

import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.storage.disk.DiskErrors;
import io.stowage.storage.disk.TempFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores numbered blocks of bytes. Blocks stay in memory until the budget first refuses, and all
 * later ones go to one temporary file, which disappears with the process. One thread appends; any
 * thread may read or close.
 */
public final class SpillableBlockStore implements CloseableResource {
  private final TaskOutputMemoryBudget space;
  private final List<byte[]> resident = new ArrayList<>();
  private long[] starts = new long[8];
  private int count;
  private long charged;
  private @Nullable TempFile file;
  private boolean closed;

  public SpillableBlockStore(TaskOutputMemoryBudget space) {
    this.space = space;
  }

  /** Keeps a block, and returns its number. */
  public synchronized int append(byte[] block) {
    requireOpen();
    if (file == null && space.tryTake(residentBytes(), block.length)) {
      resident.add(block);
    } else {
      space.account().charge(block.length);
      charged += block.length;
      write(ByteBuffer.wrap(block));
    }
    if (count + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
    starts[count + 1] = starts[count] + block.length;
    return count++;
  }

  public synchronized int count() {
    return count;
  }

  public synchronized int size(int number) {
    return (int) (starts[number + 1] - starts[Objects.checkIndex(number, count)]);
  }

  /** A block, which nobody may change. */
  public byte[] read(int number) {
    TempFile source;
    long position;
    synchronized (this) {
      requireOpen();
      if (number < resident.size()) {
        return resident.get(number);
      }
      source = Objects.requireNonNull(file);
      position = starts[number] - residentBytes();
    }
    ByteBuffer block = ByteBuffer.allocate(size(number));
    try {
      source.read(position, block);
    } catch (IOException e) {
      throw DiskErrors.of("read a task's output in " + space.folders(), e);
    }
    return block.array();
  }

  @Override
  public synchronized void close() {
    closed = true;
    space.adjust(-residentBytes());
    resident.clear();
    space.account().release(charged);
    charged = 0;
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw DiskErrors.of("delete a task's output in " + space.folders(), e);
    }
  }

  private long residentBytes() {
    return starts[resident.size()];
  }

  private void write(ByteBuffer block) {
    try {
      if (file == null) {
        file = space.folders().create(".held");
      }
      file.append(block);
    } catch (IOException e) {
      throw DiskErrors.of("store a task's output in " + space.folders(), e);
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
