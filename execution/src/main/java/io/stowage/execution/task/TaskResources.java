package io.stowage.execution.task;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.CancellationToken;
import io.stowage.execution.operator.IdleCores;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.limit.TempSpaceTracker;
import io.stowage.model.limit.WorkLimits;
import io.stowage.storage.read.DataFileReader;
import io.stowage.storage.store.FileStore;
import java.nio.file.Path;

/**
 * The resources that all tasks on one worker share.
 *
 * @param rowBytes the most text that one row may hold here
 */
public record TaskResources(
    MemoryPool memory,
    Path spillFolder,
    FileStore store,
    DataFileReader reader,
    int rowBytes,
    TempSpaceTracker.UserAllowance tempAccount,
    IdleCores idleCores) {
  /**
   * A row may take only this fraction of a task's share of memory, because a task holds several
   * copies of it that no reservation counts: as read, as computed and as encoded.
   */
  private static final int ROWS_PER_TASK_SHARE = 10;

  private static final int MEGABYTE = 1 << 20;

  /** For a worker that runs so many tasks at once. */
  public TaskResources(MemoryPool memory, Path spillFolder, FileStore store, int cores) {
    this(
        memory,
        spillFolder,
        store,
        new DataFileReader(store),
        rowBytes(memory, cores),
        TempSpaceTracker.UserAllowance.UNLIMITED,
        IdleCores.NONE);
  }

  public TaskResources withIdleCores(IdleCores cores) {
    return new TaskResources(memory, spillFolder, store, reader, rowBytes, tempAccount, cores);
  }

  public TaskResources chargedTo(TempSpaceTracker.UserAllowance allowance) {
    return new TaskResources(memory, spillFolder, store, reader, rowBytes, allowance, idleCores);
  }

  private static int rowBytes(MemoryPool memory, int cores) {
    long megabytes = memory.capacity() / cores / ROWS_PER_TASK_SHARE / MEGABYTE;
    return MEGABYTE * Math.clamp(megabytes, 2, WorkLimits.MAX_ROW_BYTES / MEGABYTE);
  }

  /** The limits of a task's thread. */
  public WorkLimits limits(CancellationToken cancellation) {
    return new WorkLimits(rowBytes, cancellation::check);
  }

  TaskContext newContext(CancellationToken cancellation) {
    return new TaskContext(memory, spillFolder, tempAccount, cancellation, idleCores);
  }
}
