package io.stowage.execution.operator;

import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.limit.TempSpaceTracker;
import io.stowage.model.stage.TaskCounters;
import io.stowage.storage.disk.TempFolders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives one task's operators their memory, spill folder, counters and cancellation. Only the task's
 * thread uses it. Closing it releases whatever the operators have not released themselves, so an
 * error at any point leaks nothing.
 */
public final class TaskContext implements CloseableResource {
  private final MemoryPool pool;
  private final TempFolders tempFolders;
  private final TempSpaceTracker.UserAllowance tempAccount;
  private final TaskCheckpoint checkpoint;
  private final IdleCoreLender idleCores;
  private final List<MemoryReservation> reservations = new ArrayList<>();
  private final Set<CloseableResource> resources =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final AtomicLong scannedRows = new AtomicLong();
  private long sortedRows;
  private long spilledBytes;

  public TaskContext(
      MemoryPool pool,
      TempFolders tempFolders,
      TempSpaceTracker.UserAllowance tempAccount,
      TaskCheckpoint checkpoint,
      IdleCoreLender idleCores) {
    this.tempAccount = tempAccount;
    this.pool = pool;
    this.tempFolders = tempFolders;
    this.checkpoint = checkpoint;
    this.idleCores = idleCores;
  }

  /** A context that nobody cancels. */
  public TaskContext(MemoryPool pool, Path spillFolder) {
    this(
        pool,
        TempFolders.in(spillFolder),
        TempSpaceTracker.UserAllowance.UNLIMITED,
        new CancellationToken(),
        IdleCoreLender.NONE);
  }

  /** A new, empty reservation. It is remembered until the task ends: reuse it across groups. */
  public MemoryReservation reserve() {
    MemoryReservation reservation = new MemoryReservation(pool);
    reservations.add(reservation);
    return reservation;
  }

  public MemoryPool pool() {
    return pool;
  }

  public IdleCoreLender idleCores() {
    return idleCores;
  }

  public TempFolders tempFolders() {
    return tempFolders;
  }

  public TempSpaceTracker.UserAllowance tempAccount() {
    return tempAccount;
  }

  /** Closes a resource when the task ends, unless it has been {@linkplain #disown disowned}. */
  public <R extends CloseableResource> R own(R resource) {
    resources.add(resource);
    return resource;
  }

  public void disown(CloseableResource resource) {
    resources.remove(resource);
  }

  /**
   * Must be called in every loop that can run for long without pulling from an input. It is where
   * the task is cancelled, or yields its core. It also checks the current thread's task, because a
   * context that several tasks share has no checkpoint of its own.
   */
  public void checkCancelled() {
    checkpoint.check();
    RowSizeAndCancellationGuard.checkCancelled();
  }

  public void countScanned(long rows) {
    scannedRows.addAndGet(rows);
  }

  /** The rows scanned so far. Unlike the rest of this class, any thread may ask. */
  public long scannedRows() {
    return scannedRows.get();
  }

  public void countSorted(long rows) {
    sortedRows += rows;
  }

  public void countSpilled(long bytes) {
    spilledBytes += bytes;
  }

  public long spilledBytes() {
    return spilledBytes;
  }

  /**
   * The work done so far. Deliveries and copies of output files are counted by whoever makes them.
   */
  public TaskCounters counters() {
    return new TaskCounters(scannedRows(), sortedRows, spilledBytes, 0, 0, 0, 0);
  }

  @Override
  public void close() {
    try {
      CloseableResource.closeAll(List.copyOf(resources));
    } finally {
      resources.clear();
      reservations.forEach(MemoryReservation::close);
      reservations.clear();
    }
  }
}
