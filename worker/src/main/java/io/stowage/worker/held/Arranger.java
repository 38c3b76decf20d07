package io.stowage.worker.held;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.route.Router;
import io.stowage.columns.route.Split;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchBuilder;
import io.stowage.columns.vector.BatchSlices;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.operator.Columns;
import io.stowage.execution.operator.Operator;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Measure;
import io.stowage.protocol.link.Arrangement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits a task output into shuffle partitions in one pass, keeping the order of the rows. Each
 * batch is distributed, while it is in the cache, to one unfinished block per partition. A full
 * block is encoded, and its builder is reused. If all builders together take too much memory, they
 * are all flushed and dropped, so memory does not grow with the number of partitions.
 */
final class Arranger {
  private static final long MOST_UNFINISHED_BYTES = 16 << 20;

  /** However many partitions share the memory, a block is not full with fewer rows. */
  private static final int FEWEST_BLOCK_ROWS = 256;

  private final Arrangement arrangement;
  private final List<Column> columns;
  private final List<DataType> types;
  private final BlockCodec codec;
  private final ArrangedPiece result;
  private final @Nullable BatchBuilder[] unfinished;

  private Arranger(Arrangement arrangement, ArrangedPiece result) {
    this.arrangement = arrangement;
    this.columns = arrangement.scan().columns();
    this.types = Columns.types(columns);
    this.codec = new BlockCodec(types);
    this.result = result;
    this.unfinished = new BatchBuilder[arrangement.partitions()];
  }

  static ArrangedPiece arrange(HeldPiece piece, Arrangement arrangement, HoldingSpace space) {
    ArrangedPiece result = new ArrangedPiece(space);
    boolean filled = false;
    try (Operator rows = new PieceRows(piece, arrangement.scan())) {
      long byteLimit = Math.min(MOST_UNFINISHED_BYTES, space.largestItem() / 2);
      new Arranger(arrangement, result).fill(rows, piece.measure(), byteLimit);
      filled = true;
      return result;
    } finally {
      if (!filled) {
        result.close();
      }
    }
  }

  private void fill(Operator rows, Measure all, long byteLimit) {
    if (arrangement.partitions() == 1) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        emit(0, batch);
      }
      return;
    }
    Arrangement.Route route = arrangement.route().orElseThrow();
    Router router = Router.of(route.cuts());
    // A NULL weighs nothing, but takes its place in a builder.
    long rowBytes = Math.max((long) Long.BYTES * types.size(), 1 + all.bytes() / (1 + all.rows()));
    int blockRows =
        Math.clamp(byteLimit * 2 / 3 / rowBytes / unfinished.length, 1, Batch.TARGET_ROWS);
    long share = all.rows() / unfinished.length;
    int capacity = (int) Math.min(share + share / 8 + 1, blockRows);
    int fullRows = Math.max(blockRows, FEWEST_BLOCK_ROWS);
    for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
      if (deal(batch, split(batch, route, router), capacity, fullRows, byteLimit) > byteLimit) {
        finishAll();
      }
    }
    finishAll();
  }

  private Split split(Batch batch, Arrangement.Route route, Router router) {
    Batch keys = Columns.vectors(route.keys(), columns, batch);
    int[] partitions = router.partitions(keys);
    if (route.strays().isPresent()) {
      for (Vector key : keys.columns()) {
        for (int row = 0; row < partitions.length; row++) {
          partitions[row] = key.isNull(row) ? route.strays().getAsInt() : partitions[row];
        }
      }
    }
    return Split.of(partitions, arrangement.partitions());
  }

  /**
   * Appends a batch's rows to their partitions' builders, and returns the memory that all builders
   * take. A new builder starts with room for {@code capacity} rows.
   */
  private long deal(Batch batch, Split split, int capacity, int fullRows, long byteLimit) {
    long bytes = 0;
    for (int partition = 0; partition < unfinished.length; partition++) {
      BatchBuilder block = unfinished[partition];
      for (int from = split.start(partition); from < split.end(partition); ) {
        if (block == null) {
          block = new BatchBuilder(types, capacity);
          unfinished[partition] = block;
        }
        int to = Math.min(split.end(partition), from + fullRows - block.rows());
        block.appendRows(batch, split.rows(), from, to);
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
    BatchSlices.of(batch)
        .forEachRemaining(
            slice -> result.add(partition, codec.encode(slice), slice.measure(types)));
  }
}
