package io.stowage.worker.held;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.route.Router;
import io.stowage.columns.route.Split;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.operator.Columns;
import io.stowage.execution.operator.Operator;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Measure;
import io.stowage.protocol.link.Arrangement;
import java.util.ArrayList;
import java.util.List;

/**
 * Routes a piece in one stable pass. It takes a round of batches at a time and empties it partition
 * by partition, so its memory does not grow with the partitions, and blocks are as large as a round
 * allows.
 */
final class Arranger {
  private static final long LARGEST_ROUND_BYTES = 16 << 20;

  private final Arrangement arrangement;
  private final List<Column> columns;
  private final List<DataType> types;
  private final BlockCodec codec;
  private final ArrangedPiece result;

  private record Routed(Batch batch, Split split) {}

  private Arranger(Arrangement arrangement, ArrangedPiece result) {
    this.arrangement = arrangement;
    this.columns = arrangement.scan().columns();
    this.types = Columns.types(columns);
    this.codec = new BlockCodec(types);
    this.result = result;
  }

  static ArrangedPiece arrange(HeldPiece piece, Arrangement arrangement, HoldingSpace space) {
    ArrangedPiece result = new ArrangedPiece(space);
    boolean filled = false;
    try (Operator rows = new PieceRows(piece, arrangement.scan())) {
      long roundBytes = Math.min(LARGEST_ROUND_BYTES, space.largestItem() / 2);
      new Arranger(arrangement, result).fill(rows, roundBytes);
      filled = true;
      return result;
    } finally {
      if (!filled) {
        result.close();
      }
    }
  }

  private void fill(Operator rows, long roundBytes) {
    if (arrangement.partitions() == 1) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        emit(0, batch);
      }
      return;
    }
    Arrangement.Route route = arrangement.route().orElseThrow();
    Router router = Router.of(route.cuts());
    List<Routed> round = new ArrayList<>();
    long bytes = 0;
    for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
      round.add(new Routed(batch, split(batch, route, router)));
      bytes +=
          batch.retainedBytes() + Integer.BYTES * ((long) batch.rows() + arrangement.partitions());
      if (bytes >= roundBytes) {
        empty(round);
        bytes = 0;
      }
    }
    empty(round);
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

  private void empty(List<Routed> round) {
    for (int partition = 0; partition < arrangement.partitions(); partition++) {
      for (int from = 0; from < round.size(); ) {
        from = emitBlock(partition, round, from);
      }
    }
    round.clear();
  }

  /** Joins a partition's rows of some batches into one block, and returns the next batch. */
  private int emitBlock(int partition, List<Routed> round, int from) {
    int rows = 0;
    int to = from;
    while (to < round.size() && rows < Batch.TARGET_ROWS) {
      rows += round.get(to++).split().count(partition);
    }
    if (rows > 0) {
      BatchBuilder block = new BatchBuilder(types, rows);
      for (Routed routed : round.subList(from, to)) {
        Split split = routed.split();
        block.appendRows(
            routed.batch(), split.rows(), split.start(partition), split.end(partition));
      }
      emit(partition, block.build());
    }
    return to;
  }

  private void emit(int partition, Batch batch) {
    Measure measure = batch.measure(types);
    int rows = batch.rows();
    if (rows > 1 && measure.bytes() > HeldPiece.BATCH_BYTES) {
      emit(partition, batch.slice(0, rows / 2));
      emit(partition, batch.slice(rows / 2, rows));
    } else {
      result.add(partition, codec.encode(batch), measure);
    }
  }
}
