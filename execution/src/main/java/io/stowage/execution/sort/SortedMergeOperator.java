package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.SpillableBatchBuffer;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges any number of inputs that have the same columns and order. Only so many are open at once:
 * if there are more, groups of them are first merged into buffers, which spill if they must.
 */
public final class SortedMergeOperator implements BatchOperator {
  private static final int MIN_FAN_IN = 4;
  private static final int MAX_FAN_IN = 64;

  /**
   * The estimated memory per value of an open input: in its current batch, in a file page, and in a
   * merge round.
   */
  private static final int BYTES_PER_VALUE = 32;

  private final TaskContext context;
  private final List<Column> columns;
  private final BatchSortOrder ordering;
  private final Deque<BatchOperator> runs;
  private final MemoryReservation memory;
  private @Nullable BatchOperator merged;

  /** There must be at least one input. */
  public SortedMergeOperator(TaskContext context, List<SortKey> order, List<BatchOperator> inputs) {
    this.context = context;
    this.columns = inputs.getFirst().columns();
    this.ordering = new BatchSortOrder(order, columns);
    this.runs = new ArrayDeque<>(inputs);
    this.memory = context.reserve();
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    if (merged == null) {
      long bytesPerInput = (long) BYTES_PER_VALUE * Batch.TARGET_ROWS * (columns.size() + 1);
      int fanIn = Math.clamp(memory.allowance() / bytesPerInput, MIN_FAN_IN, MAX_FAN_IN);
      while (runs.size() > fanIn) {
        runs.addLast(buffer(mergeFirst(Math.min(fanIn, runs.size() - fanIn + 1))));
      }
      merged = mergeFirst(runs.size());
    }
    return merged.next();
  }

  @Override
  public void close() {
    if (merged != null) {
      merged.close();
    }
    CloseableResource.closeAll(runs);
  }

  private BatchOperator mergeFirst(int count) {
    List<BatchOperator> first = Stream.generate(runs::removeFirst).limit(count).toList();
    return new SortedRunMerger(context, ordering, first, memory, Batch.TARGET_ROWS);
  }

  private BatchOperator buffer(BatchOperator merge) {
    SpillableBatchBuffer buffer = new SpillableBatchBuffer(context, columns);
    try (merge) {
      for (Batch batch = merge.next(); batch != null; batch = merge.next()) {
        buffer.append(batch);
      }
    }
    return buffer.drain();
  }
}
