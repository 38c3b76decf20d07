package io.stowage.execution.spill;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps batches in order, to be read any number of times. Batches stay in memory until the pool
 * first refuses, and all later ones go to disk. After {@link #close} the buffer is empty, and may
 * be filled again.
 */
public final class SpillableBatchBuffer implements CloseableResource {
  private final List<Column> columns;
  private final MemoryReservation memory;
  private final List<Batch> resident = new ArrayList<>();
  private final SpillFile spilled;
  private long rows;

  public SpillableBatchBuffer(TaskContext context, List<Column> columns) {
    this.columns = columns;
    this.memory = context.reserve();
    this.spilled = new SpillFile(context, columns);
  }

  public void append(Batch batch) {
    if (batch.rows() == 0) {
      return;
    }
    rows += batch.rows();
    if (!hasSpilled()) {
      Batch compact = batch.compact();
      if (memory.tryGrow(compact.retainedBytes())) {
        resident.add(compact);
        return;
      }
    }
    spilled.append(batch);
  }

  public long rows() {
    return rows;
  }

  public int batches() {
    return resident.size() + spilled.batches();
  }

  public boolean hasSpilled() {
    return spilled.batches() > 0;
  }

  /** The batch that was appended {@code index}-th, not counting empty ones. */
  public Batch batch(int index) {
    return index < resident.size() ? resident.get(index) : spilled.batch(index - resident.size());
  }

  /** The batches so far, from the first. Closing the reader leaves the buffer as it is. */
  public BatchOperator read() {
    return new BufferedBatchReader(columns, batches(), this::batch, () -> {});
  }

  /** As {@link #read}, for the last time: the buffer is closed with the reader, or at its end. */
  public BatchOperator drain() {
    return new BufferedBatchReader(columns, batches(), this::batch, this);
  }

  @Override
  public void close() {
    resident.clear();
    rows = 0;
    memory.close();
    spilled.close();
  }
}
