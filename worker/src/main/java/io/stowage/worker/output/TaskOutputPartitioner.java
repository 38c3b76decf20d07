package io.stowage.worker.output;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.route.PartitionRouter;
import io.stowage.columns.route.RowsByPartition;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchBuilder;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.protocol.link.ShuffleReadSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits a task output into shuffle partitions in one pass, keeping the order of the rows. Each
 * batch is distributed, while it is in the cache, to one unfinished block per partition. A full
 * block is encoded, and its builder is reused. If all builders together take too much memory, they
 * are all flushed and dropped, so memory does not grow with the number of partitions.
 */
final class TaskOutputPartitioner {
  private static final long MOST_UNFINISHED_BYTES = 16 << 20;

  /** However many partitions share the memory, a block is not full with fewer rows. */
  private static final int FEWEST_BLOCK_ROWS = 256;

  private final ShuffleReadSpec readSpec;
  private final List<Column> columns;
  private final List<DataType> types;
  private final BlockCodec codec;
  private final PartitionedTaskOutput result;
  private final @Nullable BatchBuilder[] unfinished;

  private TaskOutputPartitioner(ShuffleReadSpec readSpec, PartitionedTaskOutput result) {
    this.readSpec = readSpec;
    this.columns = readSpec.scan().columns();
    this.types = ColumnPositions.types(columns);
    this.codec = new BlockCodec(types);
    this.result = result;
    this.unfinished = new BatchBuilder[readSpec.partitions()];
  }

  static PartitionedTaskOutput partition(
      TaskOutputBuffer output,
      ShuffleReadSpec readSpec,
      TaskOutputMemoryBudget space,
      TaskCheckpoint checkpoint) {
    PartitionedTaskOutput result = new PartitionedTaskOutput(space);
    boolean filled = false;
    try (BatchOperator rows = new TaskOutputScanOperator(output, readSpec.scan())) {
      long byteLimit = Math.min(MOST_UNFINISHED_BYTES, space.largestItem() / 2);
      new TaskOutputPartitioner(readSpec, result)
          .fill(rows, output.measure(), byteLimit, checkpoint);
      filled = true;
      return result;
    } finally {
      if (!filled) {
        result.close();
      }
    }
  }

  private void fill(BatchOperator rows, DataSize all, long byteLimit, TaskCheckpoint checkpoint) {
    if (readSpec.partitions() == 1) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        checkpoint.check();
        emit(0, batch);
      }
      return;
    }
    ShuffleReadSpec.Route route = readSpec.route().orElseThrow();
    PartitionRouter router = PartitionRouter.of(route.cuts());
    // A NULL weighs nothing, but takes its place in a builder.
    long rowBytes = Math.max((long) Long.BYTES * types.size(), 1 + all.bytes() / (1 + all.rows()));
    int blockRows =
        Math.clamp(byteLimit * 2 / 3 / rowBytes / unfinished.length, 1, Batch.TARGET_ROWS);
    long share = all.rows() / unfinished.length;
    int capacity = (int) Math.min(share + share / 8 + 1, blockRows);
    int fullRows = Math.max(blockRows, FEWEST_BLOCK_ROWS);
    for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
      checkpoint.check();
      if (distribute(batch, split(batch, route, router), capacity, fullRows, byteLimit)
          > byteLimit) {
        finishAll();
      }
    }
    finishAll();
  }

  private RowsByPartition split(Batch batch, ShuffleReadSpec.Route route, PartitionRouter router) {
    Batch keys = ColumnPositions.vectors(route.keys(), columns, batch);
    int[] partitions = router.partitions(keys);
    if (route.nullKeyPartition().isPresent()) {
      for (Vector key : keys.columns()) {
        for (int row = 0; row < partitions.length; row++) {
          partitions[row] = key.isNull(row) ? route.nullKeyPartition().getAsInt() : partitions[row];
        }
      }
    }
    return RowsByPartition.of(partitions, readSpec.partitions());
  }

  /**
   * Appends a batch's rows to their partitions' builders, and returns the memory that all builders
   * take. A new builder starts with room for {@code capacity} rows.
   */
  private long distribute(
      Batch batch, RowsByPartition byPartition, int capacity, int fullRows, long byteLimit) {
    long bytes = 0;
    for (int partition = 0; partition < unfinished.length; partition++) {
      BatchBuilder block = unfinished[partition];
      for (int from = byPartition.start(partition); from < byPartition.end(partition); ) {
        if (block == null) {
          block = new BatchBuilder(types, capacity);
          unfinished[partition] = block;
        }
        int to = Math.min(byPartition.end(partition), from + fullRows - block.rows());
        block.appendRows(batch, byPartition.rows(), from, to);
        from = to;
        if (block.rows() == fullRows) {
          emit(partition, block.build());
          block.clear();
        }
      }
      if (bytes > byteLimit) {
        finish(partition);
      } else if (block != null) {
        bytes += block.retainedBytes();
      }
    }
    return bytes;
  }

  private void finishAll() {
    for (int partition = 0; partition < unfinished.length; partition++) {
      finish(partition);
    }
  }

  private void finish(int partition) {
    BatchBuilder block = unfinished[partition];
    unfinished[partition] = null;
    if (block != null && block.rows() > 0) {
      emit(partition, block.build());
    }
  }

  private void emit(int partition, Batch batch) {
    BatchSplitter.of(batch)
        .forEachRemaining(
            slice -> result.add(partition, codec.encode(slice), slice.measure(types)));
  }
}
