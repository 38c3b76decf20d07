package io.stowage.worker.output;

import io.stowage.execution.operator.CloseableResource;
import io.stowage.storage.disk.ByteRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Stores numbered blocks of bytes: in memory if the budget allows, and otherwise in a temporary
 * file. Any thread may use it.
 */
public final class SpillableBlockStore implements CloseableResource {
  private final TaskOutputMemoryBudget space;
  private final BlockFile file;
  private final List<Supplier<byte[]>> blocks = new ArrayList<>();
  private long heldBytes;

  /** The part of the held memory that is for blocks yet to come. */
  private long reservedBytes;

  private boolean closed;

  public SpillableBlockStore(TaskOutputMemoryBudget space) {
    this.space = space;
    this.file = new BlockFile(space);
  }

  /** Takes memory for blocks that are about to come, if there is any. */
  public synchronized boolean tryReserve(long bytes) {
    boolean granted = !closed && space.tryTake(heldBytes, bytes);
    if (granted) {
      heldBytes += bytes;
      reservedBytes += bytes;
    }
    return granted;
  }

  /** Gives back reserved memory that its blocks did not need. */
  public synchronized void unreserve(long bytes) {
    long unused = Math.clamp(bytes, 0, reservedBytes);
    reservedBytes -= unused;
    heldBytes -= unused;
    space.adjust(-unused);
  }

  /** Keeps a block, and returns its number. */
  public synchronized int append(byte[] block) {
    if (block.length <= reservedBytes || tryReserve(block.length - reservedBytes)) {
      reservedBytes -= block.length;
      blocks.add(() -> block);
    } else {
      ByteRange range = file.append(block);
      blocks.add(() -> file.read(range));
    }
    return blocks.size() - 1;
  }

  /** A block, which nobody may change. */
  public byte[] read(int number) {
    return sourceOf(number).get();
  }

  private synchronized Supplier<byte[]> sourceOf(int number) {
    if (closed) {
      throw BlockFile.released();
    }
    return blocks.get(number);
  }

  @Override
  public synchronized void close() {
    closed = true;
    space.adjust(-heldBytes);
    heldBytes = 0;
    reservedBytes = 0;
    blocks.clear();
    file.close();
  }
}
