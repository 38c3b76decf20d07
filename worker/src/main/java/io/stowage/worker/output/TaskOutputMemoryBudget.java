package io.stowage.worker.output;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.model.limit.TempSpaceTracker;
import io.stowage.storage.disk.TempFolders;
import java.nio.file.Path;

/**
 * The space in which a worker keeps rows between tasks: a share of its memory pool, and a folder
 * for the rest. These rows are not evicted when an operator needs memory, so their share is capped.
 */
public final class TaskOutputMemoryBudget {
  private static final int SHARES_PER_POOL = 3;
  private static final int LARGEST_ITEMS_PER_SHARE = 4;
  private static final int MESSAGES_PER_SHARE = 32;

  private final MemoryReservation memory;
  private final long limit;
  private final TempFolders folders;
  private final TempSpaceTracker.UserAllowance allowance;

  public TaskOutputMemoryBudget(MemoryPool pool, Path folder) {
    this(pool, TempFolders.in(folder));
  }

  public TaskOutputMemoryBudget(MemoryPool pool, TempFolders folders) {
    this(
        new MemoryReservation(pool),
        pool.capacity() / SHARES_PER_POOL,
        folders,
        TempSpaceTracker.UserAllowance.UNLIMITED);
  }

  private TaskOutputMemoryBudget(
      MemoryReservation memory,
      long limit,
      TempFolders folders,
      TempSpaceTracker.UserAllowance allowance) {
    this.memory = memory;
    this.limit = limit;
    this.folders = folders;
    this.allowance = allowance;
  }

  /** The same memory and folder, for one user's rows. */
  public TaskOutputMemoryBudget chargedTo(TempSpaceTracker.UserAllowance user) {
    return new TaskOutputMemoryBudget(memory, limit, folders, user);
  }

  /** The most that one task's output, or one task's input, should keep in memory. */
  public long largestItem() {
    return limit / LARGEST_ITEMS_PER_SHARE;
  }

  /** The largest message of rows or files. No pool counts these, and sixteen may be in flight. */
  public int messageBytes() {
    return Math.clamp(limit / MESSAGES_PER_SHARE, 256 << 10, 2 << 20);
  }

  /**
   * Reserves {@code more} bytes for an item that already has {@code held}, if both the item and the
   * total stay within their limits.
   */
  public boolean tryTake(long held, long more) {
    synchronized (memory) {
      return held + more <= largestItem() && memory.bytes() + more <= limit && memory.tryGrow(more);
    }
  }

  /** Reserves memory unconditionally, or releases it if the amount is negative. */
  public void adjust(long bytes) {
    synchronized (memory) {
      memory.resize(memory.bytes() + bytes);
    }
  }

  TempSpaceTracker.UserAllowance account() {
    return allowance;
  }

  TempFolders folders() {
    return folders;
  }
}
