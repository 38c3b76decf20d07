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
 * Routes a piece in one stable pass. Each batch is dealt out while it is in the cache, to a block
 * under way for each partition. A block is encoded when it is full, and all are when together they
 * weigh too much, so memory does not grow with the partitions.
 */
final class Arranger {
  private static final long MOST_UNFINISHED_BYTES = 16 << 20;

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
    long rowsAtOnce = Math.min(all.rows(), byteLimit / 2 / rowBytes);
    int share =
        (int)
            Math.min(
                rowsAtOnce / unfinished.length,
                Batch.TARGET_ROWS + Batch.TARGET_ROWS / unfinished.length);
    for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
      if (deal(batch, split(batch, route, router), share + share / 8 + 1, byteLimit) > byteLimit) {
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

  /** Returns what the unfinished blocks weigh. A new one starts with room for so many rows. */
  private long deal(Batch batch, Split split, int capacity, long byteLimit) {
    long bytes = 0;
    for (int partition = 0; partition < unfinished.length; partition++) {
      BatchBuilder block = unfinished[partition];
      if (split.count(partition) > 0) {
        if (block == null) {
          block = new BatchBuilder(types, capacity);
          unfinished[partition] = block;
        }
        block.appendRows(batch, split.rows(), split.start(partition), split.end(partition));
      }
      if (block != null && (block.rows() >= Batch.TARGET_ROWS || bytes > byteLimit)) {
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
    if (block != null) {
      emit(partition, block.build());
    }
  }

  private void emit(int partition, Batch batch) {
    BatchSlices.of(batch)
        .forEachRemaining(
            slice -> result.add(partition, codec.encode(slice), slice.measure(types)));
  }
}
