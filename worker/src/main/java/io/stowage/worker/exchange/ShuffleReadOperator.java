package io.stowage.worker.exchange;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CancellationToken;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.protocol.link.TaskFaultClassifier;
import io.stowage.protocol.link.TaskFaultException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the rows of downloaded shuffle partitions, one partition after the other. It fails if a
 * partition has fewer or more rows than its holder announced.
 */
final class ShuffleReadOperator implements BatchOperator {
  private final List<Column> columns;
  private final BlockCodec codec;
  private final CancellationToken cancellation;
  private final Deque<ReceivedShufflePartition> shufflePartitions;
  private int nextBlock;
  private long rowsRead;

  ShuffleReadOperator(
      List<Column> columns,
      List<ReceivedShufflePartition> shufflePartitions,
      CancellationToken cancellation) {
    this.columns = columns;
    this.codec = new BlockCodec(ColumnPositions.types(columns));
    this.cancellation = cancellation;
    this.shufflePartitions = new ArrayDeque<>(shufflePartitions);
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    cancellation.check();
    for (ReceivedShufflePartition shufflePartition = shufflePartitions.peek();
        shufflePartition != null;
        shufflePartition = shufflePartitions.peek()) {
      if (nextBlock < shufflePartition.announced().sizes().size()) {
        Batch batch = decode(shufflePartition, nextBlock++);
        rowsRead += batch.rows();
        return batch;
      }
      if (rowsRead != shufflePartition.announced().measure().rows()) {
        throw TaskFaultException.lost(
            shufflePartition.holder(), "did not send the rows that it announced", null);
      }
      shufflePartitions.remove();
      nextBlock = 0;
      rowsRead = 0;
    }
    return null;
  }

  private Batch decode(ReceivedShufflePartition shufflePartition, int block) {
    try {
      return codec.decode(shufflePartition.block(block));
    } catch (StowageException e) {
      throw e.state() == SqlState.DATA_CORRUPTED
          ? TaskFaultClassifier.ofHolder(e, shufflePartition.holder())
          : e;
    }
  }

  @Override
  public void close() {
    shufflePartitions.clear();
  }
}
