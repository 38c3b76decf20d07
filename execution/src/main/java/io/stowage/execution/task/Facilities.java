package io.stowage.execution.task;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.Cancellation;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.limit.TempSpace;
import io.stowage.model.limit.WorkLimits;
import io.stowage.storage.read.TableReader;
import io.stowage.storage.store.FileStore;
import java.nio.file.Path;

/**
 * The resources that all tasks on one worker share.
 *
 * @param rowBytes the most text that one row may hold here
 */
public record Facilities(
    MemoryPool memory,
    Path spillFolder,
    FileStore store,
    TableReader reader,
    int rowBytes,
    TempSpace.Account tempAccount) {
  /**
   * A row may take only this fraction of a task's share of memory, because a task holds several
   * copies of it that no reservation counts: as read, as computed and as encoded.
   */
  private static final int ROWS_PER_TASK_SHARE = 10;

  private static final int MEGABYTE = 1 << 20;

  /** For a worker that runs so many tasks at once. */
  public Facilities(MemoryPool memory, Path spillFolder, FileStore store, int cores) {
    this(
        memory,
        spillFolder,
        store,
        new TableReader(store),
        rowBytes(memory, cores),
        TempSpace.Account.UNLIMITED);
  }

  public Facilities chargedTo(TempSpace.Account account) {
    return new Facilities(memory, spillFolder, store, reader, rowBytes, account);
  }

  private static int rowBytes(MemoryPool memory, int cores) {
    long megabytes = memory.capacity() / cores / ROWS_PER_TASK_SHARE / MEGABYTE;
    return MEGABYTE * Math.clamp(megabytes, 2, WorkLimits.MAX_ROW_BYTES / MEGABYTE);
  }

  /** The limits of a task's thread. */
  public WorkLimits limits(Cancellation cancellation) {
    return new WorkLimits(rowBytes, cancellation::check);
  }

  TaskContext newContext(Cancellation cancellation) {
    return new TaskContext(memory, spillFolder, tempAccount, cancellation);
  }
}
