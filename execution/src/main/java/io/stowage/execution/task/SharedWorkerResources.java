package io.stowage.execution.task;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.IdleCoreLender;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.limit.TempSpaceTracker;
import io.stowage.storage.disk.TempFolders;
import io.stowage.storage.read.DataFileScanFactory;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.write.FileWritePolicy;
import java.util.function.Supplier;

/**
 * The resources that all tasks on one worker share.
 *
 * @param rowBytes the most text that one row may hold here
 */
public record SharedWorkerResources(
    MemoryPool memory,
    TempFolders tempFolders,
    LocalDataFileStore store,
    DataFileScanFactory reader,
    int rowBytes,
    TempSpaceTracker.UserAllowance tempAccount,
    IdleCoreLender idleCores,
    Supplier<FileWritePolicy> writePolicy) {
  /**
   * A row may take only this fraction of a task's share of memory, because a task holds several
   * copies of it that no reservation counts: as read, as computed and as encoded.
   */
  private static final int ROWS_PER_TASK_SHARE = 10;

  private static final int MEGABYTE = 1 << 20;

  /** For a worker that runs so many tasks at once. */
  public SharedWorkerResources(
      MemoryPool memory, TempFolders tempFolders, LocalDataFileStore store, int cores) {
    this(
        memory,
        tempFolders,
        store,
        new DataFileScanFactory(store),
        rowBytes(memory, cores),
        TempSpaceTracker.UserAllowance.UNLIMITED,
        IdleCoreLender.NONE,
        () -> FileWritePolicy.STANDARD);
  }

  public SharedWorkerResources withIdleCores(IdleCoreLender cores) {
    return new SharedWorkerResources(
        memory, tempFolders, store, reader, rowBytes, tempAccount, cores, writePolicy);
  }

  public SharedWorkerResources withWritePolicy(Supplier<FileWritePolicy> policy) {
    return new SharedWorkerResources(
        memory, tempFolders, store, reader, rowBytes, tempAccount, idleCores, policy);
  }

  public SharedWorkerResources chargedTo(
      TempSpaceTracker.UserAllowance allowance, MemoryPool view) {
    return new SharedWorkerResources(
        view, tempFolders, store, reader, rowBytes, allowance, idleCores, writePolicy);
  }

  private static int rowBytes(MemoryPool memory, int cores) {
    long megabytes = memory.capacity() / cores / ROWS_PER_TASK_SHARE / MEGABYTE;
    return MEGABYTE
        * Math.clamp(megabytes, 2, RowSizeAndCancellationGuard.MAX_ROW_BYTES / MEGABYTE);
  }

  /** The limits of a task's thread. */
  public RowSizeAndCancellationGuard limits(TaskCheckpoint checkpoint) {
    return new RowSizeAndCancellationGuard(rowBytes, checkpoint::check);
  }

  TaskContext newContext(TaskCheckpoint checkpoint) {
    return new TaskContext(memory, tempFolders, tempAccount, checkpoint, idleCores);
  }
}
