package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Scan;
import io.stowage.storage.read.DataFileScanner;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Scans one table file. The file is opened by the first read and closed after the last. */
final class FileScanOperator implements BatchOperator {
  private final TaskContext context;
  private final Supplier<DataFileScanner> opener;
  private final List<Column> columns;
  private final MemoryReservation memory;
  private @Nullable DataFileScanner open;
  private boolean closed;
  private VectorArena arena = VectorArena.HEAP;

  FileScanOperator(TaskContext context, Scan scan, Supplier<DataFileScanner> opener) {
    this.context = context;
    this.opener = opener;
    this.columns = scan.columns();
    this.memory = context.reserve();
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public void allowReuse() {
    arena = VectorArena.reusing();
  }

  @Override
  public @Nullable Batch next() {
    if (closed) {
      return null;
    }
    context.checkCancelled();
    if (open == null) {
      open = opener.get();
      open.decodeInto(arena);
      context.own(this);
    }
    long scannedBefore = open.scannedRows();
    Batch batch = open.next();
    context.countScanned(open.scannedRows() - scannedBefore);
    memory.resize(open.retainedBytes() + arena.retainedBytes());
    if (batch == null) {
      close();
    }
    return batch;
  }

  @Override
  public void close() {
    closed = true;
    arena = VectorArena.HEAP;
    memory.close();
    if (open != null) {
      context.disown(this);
      open.close();
      open = null;
    }
  }
}
