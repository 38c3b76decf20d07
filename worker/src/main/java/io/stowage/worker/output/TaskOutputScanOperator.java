package io.stowage.worker.output;

import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.model.expr.Column;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads some columns of a task output on this worker directly, without partitioning or encoding it.
 */
final class TaskOutputScanOperator implements BatchOperator {
  private final List<Column> columns;
  private final int[] positions;
  private final RowUnpacker unpacker;
  private Iterator<OutputBlock> blocks;
  private VectorArena arena = VectorArena.HEAP;

  TaskOutputScanOperator(
      List<OutputBlock> blocks, ColumnSelection selection, List<Column> columns) {
    this.blocks = blocks.iterator();
    this.columns = columns;
    this.positions = selection.positions();
    this.unpacker = new RowUnpacker(selection.available());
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
    arena.recycle();
    return blocks.hasNext() ? blocks.next().read(unpacker, arena).project(positions) : null;
  }

  @Override
  public void close() {
    blocks = Collections.emptyIterator();
  }
}
