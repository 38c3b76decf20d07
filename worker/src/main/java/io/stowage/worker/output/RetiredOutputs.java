package io.stowage.worker.output;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.model.error.StowageException;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Keeps task outputs that have been read, so that a fault repeats only the stage that lost
 * something. They count against no pool and no quota, so running jobs decide as if they were gone.
 *
 * <p>They stay in memory that nobody uses. When the pool fills, their pages go to disk as they lie,
 * oldest first. They are dropped if that is too slow, or if the disk runs short.
 */
public final class RetiredOutputs {
  private static final int SHARES_PER_POOL = 3;

  /** Writing starts while the pool still has room, so that nobody waits for it. */
  private static final double FULL_POOL = 0.75;

  private final MemoryPool pool;
  private final LongSupplier freeDiskBytes;
  private final Executor writer;
  private final Queue<TaskOutputBuffer> outputs = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean evicting = new AtomicBoolean();

  /** As of the last count. */
  private volatile long residentBytes;

  /** {@code writer} runs work that waits for the disk. */
  public RetiredOutputs(MemoryPool pool, LongSupplier freeDiskBytes, Executor writer) {
    this.pool = pool;
    this.freeDiskBytes = freeDiskBytes;
    this.writer = writer;
  }

  void add(TaskOutputBuffer output) {
    if (output.retire()) {
      outputs.add(output);
    }
  }

  /** Must be called whenever the pool's use has grown. It takes no lock. */
  public void poolGrew() {
    if (isMemoryWanted()) {
      startEvicting();
    }
  }

  /** Must be called after outputs have been added, and every few seconds. */
  public void review() {
    dropOverdraft();
    if (!outputs.isEmpty()) {
      startEvicting();
    }
  }

  private boolean isMemoryWanted() {
    long resident = residentBytes;
    return resident > pool.capacity() / SHARES_PER_POOL
        || (resident > 0 && pool.used() + resident > FULL_POOL * pool.capacity());
  }

  private void startEvicting() {
    if (evicting.compareAndSet(false, true)) {
      writer.execute(
          () -> {
            try {
              evict();
            } catch (StowageException _) {
              // A file could not be deleted. Its output is gone all the same, and the next review
              // goes on.
            } finally {
              evicting.set(false);
            }
          });
    }
  }

  private void evict() {
    do {
      while (bytes(PackedRowStore::diskBytes) > 0
          && bytes(PackedRowStore::diskBytes) > diskLimit()) {
        oldestWith(PackedRowStore::diskBytes).ifPresent(TaskOutputBuffer::close);
      }
      dropOverdraft();
    } while (isMemoryWanted()
        && oldestWith(PackedRowStore::residentBytes).map(this::free).isPresent());
  }

  /** They leave at least twice as much free as they take. */
  private long diskLimit() {
    return freeDiskBytes.getAsLong() / 2;
  }

  private TaskOutputBuffer free(TaskOutputBuffer output) {
    try {
      if (bytes(PackedRowStore::diskBytes) + bytes(output, PackedRowStore::residentBytes)
          > diskLimit()) {
        output.close();
      }
      output.stores().forEach(PackedRowStore::movePagesToDisk);
    } catch (StowageException _) {
      output.close();
    }
    return output;
  }

  private void dropOverdraft() {
    while (true) {
      outputs.removeIf(TaskOutputBuffer::isClosed);
      long resident = bytes(PackedRowStore::residentBytes);
      residentBytes = resident;
      if (resident == 0 || pool.used() + resident <= pool.capacity()) {
        return;
      }
      oldestWith(PackedRowStore::residentBytes).ifPresent(TaskOutputBuffer::close);
    }
  }

  private Optional<TaskOutputBuffer> oldestWith(ToLongFunction<PackedRowStore> size) {
    return outputs.stream().filter(output -> bytes(output, size) > 0).findFirst();
  }

  private long bytes(ToLongFunction<PackedRowStore> size) {
    return outputs.stream().mapToLong(output -> bytes(output, size)).sum();
  }

  private static long bytes(TaskOutputBuffer output, ToLongFunction<PackedRowStore> size) {
    return output.stores().stream().mapToLong(size).sum();
  }
}
