package io.stowage.worker.held;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Operator;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.HeldScan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads some columns of a task output on this worker directly, without partitioning or encoding it.
 */
public final class PieceRows implements Operator {
  private final HeldPiece piece;
  private final List<Column> columns;
  private final int[] positions;
  private final int batches;
  private int next;

  public PieceRows(HeldPiece piece, HeldScan scan) {
    this.piece = piece;
    this.columns = scan.columns();
    this.positions = scan.positions().stream().mapToInt(Integer::intValue).toArray();
    this.batches = piece.batches();
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    return next < batches ? piece.batch(next++).project(positions) : null;
  }

  @Override
  public void close() {
    next = batches;
  }
}
