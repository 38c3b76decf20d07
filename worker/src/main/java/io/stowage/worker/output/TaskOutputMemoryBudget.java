package io.stowage.worker.output;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.model.limit.TempSpaceTracker;
import io.stowage.storage.disk.TempFolders;
import io.stowage.worker.transfer.LinkPressure;
import java.nio.file.Path;
import java.util.function.Supplier;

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
  private final UnreportedSpills spills;
  private final Supplier<CodingLevel> levelOnDisk;

  public TaskOutputMemoryBudget(MemoryPool pool, Path folder) {
    this(pool, TempFolders.in(folder));
  }

  public TaskOutputMemoryBudget(MemoryPool pool, TempFolders folders) {
    this.memory = new MemoryReservation(pool);
    this.limit = pool.capacity() / SHARES_PER_POOL;
    this.folders = folders;
    this.allowance = TempSpaceTracker.UserAllowance.UNLIMITED;
    this.spills = new UnreportedSpills();
    this.levelOnDisk = () -> CodingLevel.FAST;
  }

  private TaskOutputMemoryBudget(
      TaskOutputMemoryBudget shared,
      TempSpaceTracker.UserAllowance allowance,
      UnreportedSpills spills,
      Supplier<CodingLevel> levelOnDisk) {
    this.memory = shared.memory;
    this.limit = shared.limit;
    this.folders = shared.folders;
    this.allowance = allowance;
    this.spills = spills;
    this.levelOnDisk = levelOnDisk;
  }

  /** The same memory and folders, for the rows of one user's attempt. */
  public TaskOutputMemoryBudget chargedTo(
      TempSpaceTracker.UserAllowance user, UnreportedSpills attempt, LinkPressure pressure) {
    return new TaskOutputMemoryBudget(
        this,
        user,
        attempt,
        () -> pressure.bytesAreScarce() ? pressure.codingLevel() : CodingLevel.FAST);
  }

  /** The most that one task's output, or one task's input, should keep in memory beside others. */
  public long largestItem() {
    return limit / LARGEST_ITEMS_PER_SHARE;
  }

  /** The largest message of rows or files. No pool counts these, and sixteen may be in flight. */
  public int messageBytes() {
    return Math.clamp(limit / MESSAGES_PER_SHARE, 256 << 10, 2 << 20);
  }

  /**
   * Reserves {@code more} bytes for an item that already has {@code held}, if both the item and the
   * total stay within their limits. An item may outgrow its limit while it leaves as much free as
   * it takes.
   */
  public boolean tryTake(long held, long more) {
    synchronized (memory) {
      long free = limit - memory.bytes() - more;
      return free >= 0 && held + more <= Math.max(largestItem(), free) && memory.tryGrow(more);
    }
  }

  /** Reserves memory unconditionally, or releases it if the amount is negative. */
  public void adjust(long bytes) {
    synchronized (memory) {
      memory.resize(memory.bytes() + bytes);
    }
  }

  public UnreportedSpills spills() {
    return spills;
  }

  /** Whether bytes are scarcer than processor time. */
  boolean savesBytes() {
    return levelOnDisk().includes(CodingLevel.STANDARD);
  }

  CodingLevel levelOnDisk() {
    return levelOnDisk.get();
  }

  TempSpaceTracker.UserAllowance account() {
    return allowance;
  }

  TempFolders folders() {
    return folders;
  }
}
