package io.stowage.worker.output;

import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.storage.store.DiskErrors;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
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
  private @Nullable FileChannel file;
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
      write(ByteBuffer.wrap(block), starts[count] - residentBytes());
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
    FileChannel channel;
    long position;
    synchronized (this) {
      requireOpen();
      if (number < resident.size()) {
        return resident.get(number);
      }
      channel = Objects.requireNonNull(file);
      position = starts[number] - residentBytes();
    }
    ByteBuffer block = ByteBuffer.allocate(size(number));
    try {
      while (block.hasRemaining()) {
        if (channel.read(block, position + block.position()) < 0) {
          throw new EOFException("the file is shorter than what was written");
        }
      }
    } catch (IOException e) {
      throw DiskErrors.of("read a task's output in " + space.folder(), e);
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
      throw DiskErrors.of("delete a task's output in " + space.folder(), e);
    }
  }

  private long residentBytes() {
    return starts[resident.size()];
  }

  private void write(ByteBuffer block, long position) {
    try {
      if (file == null) {
        Files.createDirectories(space.folder());
        file =
            FileChannel.open(
                space.folder().resolve(UUID.randomUUID() + ".held"),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
      }
      while (block.hasRemaining()) {
        file.write(block, position + block.position());
      }
    } catch (IOException e) {
      throw DiskErrors.of("store a task's output in " + space.folder(), e);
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
