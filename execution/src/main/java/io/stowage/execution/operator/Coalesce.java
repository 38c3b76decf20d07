package io.stowage.execution.operator;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchBuilder;
import org.jspecify.annotations.Nullable;

/** Joins small batches into larger ones, keeping their order. Large ones pass without a copy. */
public final class Coalesce extends Pipe {
  private static final int SMALL_ROWS = Batch.TARGET_ROWS / 8;
  private static final int ENOUGH_BYTES = 1 << 20;

  private @Nullable Batch waiting;

  public Coalesce(Operator input) {
    super(input);
  }

  @Override
  public @Nullable Batch next() {
    Batch first = waiting != null ? waiting : input.next();
    waiting = null;
    if (first == null || first.rows() >= SMALL_ROWS) {
      return first;
    }
    BatchBuilder joined = new BatchBuilder(types(), SMALL_ROWS);
    joined.appendRange(first, 0, first.rows());
    while (joined.rows() < Batch.TARGET_ROWS / 2 && joined.retainedBytes() < ENOUGH_BYTES) {
      Batch batch = input.next();
      if (batch == null || batch.rows() >= SMALL_ROWS) {
        waiting = batch;
        break;
      }
      joined.appendRange(batch, 0, batch.rows());
    }
    return joined.build();
  }
}
