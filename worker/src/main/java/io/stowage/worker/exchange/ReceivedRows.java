package io.stowage.worker.exchange;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Columns;
import io.stowage.execution.operator.Operator;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.protocol.link.Failures;
import io.stowage.protocol.link.FaultException;
import io.stowage.protocol.link.Portion;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of some lanes, one lane after the other. It fails rather than end short. */
final class ReceivedRows implements Operator {
  private final List<Column> columns;
  private final BlockCodec codec;
  private final Feed feed;
  private final Iterator<Delivery> lanes;
  private long rowsLeftInLane;
  private int blocksLeftInLane;

  ReceivedRows(List<Column> columns, List<Delivery> deliveries, int window, Surroundings around) {
    List<Delivery> filled =
        deliveries.stream().filter(delivery -> !delivery.portion().sizes().isEmpty()).toList();
    this.columns = columns;
    this.codec = new BlockCodec(Columns.types(columns));
    this.feed = new Feed(filled, window, around);
    this.lanes = filled.iterator();
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    byte[] block = feed.next();
    if (block == null) {
      return null;
    }
    if (blocksLeftInLane == 0) {
      Portion portion = lanes.next().portion();
      blocksLeftInLane = portion.sizes().size();
      rowsLeftInLane = portion.measure().rows();
    }
    Batch batch = decode(block);
    rowsLeftInLane -= batch.rows();
    if (--blocksLeftInLane == 0 && rowsLeftInLane != 0) {
      throw FaultException.lost(feed.holder(), "did not send the rows that it announced", null);
    }
    return batch;
  }

  private Batch decode(byte[] block) {
    try {
      return codec.decode(block);
    } catch (StowageException e) {
      throw Failures.ofHolder(e, feed.holder());
    }
  }

  @Override
  public void close() {
    feed.close();
  }
}
