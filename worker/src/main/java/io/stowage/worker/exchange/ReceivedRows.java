package io.stowage.worker.exchange;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Cancellation;
import io.stowage.execution.operator.Columns;
import io.stowage.execution.operator.Operator;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.protocol.link.Failures;
import io.stowage.protocol.link.FaultException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the rows of downloaded shuffle partitions, one partition after the other. It fails if a
 * partition has fewer or more rows than its holder announced.
 */
final class ReceivedRows implements Operator {
  private final List<Column> columns;
  private final BlockCodec codec;
  private final Cancellation cancellation;
  private final Deque<ReceivedLane> lanes;
  private int nextBlock;
  private long rowsRead;

  ReceivedRows(List<Column> columns, List<ReceivedLane> lanes, Cancellation cancellation) {
    this.columns = columns;
    this.codec = new BlockCodec(Columns.types(columns));
    this.cancellation = cancellation;
    this.lanes = new ArrayDeque<>(lanes);
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    cancellation.check();
    for (ReceivedLane lane = lanes.peek(); lane != null; lane = lanes.peek()) {
      if (nextBlock < lane.announced().sizes().size()) {
        Batch batch = decode(lane, nextBlock++);
        rowsRead += batch.rows();
        return batch;
      }
      if (rowsRead != lane.announced().measure().rows()) {
        throw FaultException.lost(lane.holder(), "did not send the rows that it announced", null);
      }
      lanes.remove();
      nextBlock = 0;
      rowsRead = 0;
    }
    return null;
  }

  private Batch decode(ReceivedLane lane, int block) {
    try {
      return codec.decode(lane.block(block));
    } catch (StowageException e) {
      throw e.state() == SqlState.DATA_CORRUPTED ? Failures.ofHolder(e, lane.holder()) : e;
    }
  }

  @Override
  public void close() {
    lanes.clear();
  }
}
