package io.stowage.worker.exchange;

import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.worker.output.BlockRows;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Returns the rows of some shuffle partitions, block by block or, if asked, bucket by bucket. */
final class ShuffleReadOperator implements BatchOperator {
  private final List<Column> columns;
  private final List<ReceivedShufflePartition> partitions;
  private final Supplier<ShuffleBlockStream> streams;
  private final TaskContext context;
  private final RowUnpacker unpacker;
  private VectorArena arena = VectorArena.HEAP;
  private @Nullable ShuffleBlockStream blocks;
  private @Nullable BucketedInput buckets;
  private boolean closed;

  /** {@code streams} opens the blocks of all the partitions, each time from their start. */
  ShuffleReadOperator(
      List<Column> columns,
      List<ReceivedShufflePartition> partitions,
      Supplier<ShuffleBlockStream> streams,
      TaskContext context) {
    this.columns = columns;
    this.partitions = partitions;
    this.streams = streams;
    this.context = context;
    this.unpacker = new RowUnpacker(ColumnPositions.types(columns));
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
  public Optional<BucketCursor> inBuckets(List<Column> keys) {
    buckets = BucketedInput.load(columns, keys, partitions, streams, context).orElse(null);
    return Optional.ofNullable(buckets);
  }

  @Override
  public @Nullable Batch next() {
    if (closed) {
      return null;
    }
    arena.recycle();
    if (buckets != null) {
      return buckets.next(unpacker, arena);
    }
    if (blocks == null) {
      blocks = streams.get();
      blocks.decodeInto(arena);
    }
    try (BlockRows rows = blocks.next()) {
      return rows == null ? null : rows.toBatch(unpacker, arena);
    }
  }

  @Override
  public void close() {
    closed = true;
    if (blocks != null) {
      blocks.close();
    }
    if (buckets != null) {
      buckets.close();
    }
  }
}
