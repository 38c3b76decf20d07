package io.stowage.execution.rowwise;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.SingleInputOperator;
import org.jspecify.annotations.Nullable;

/** Skips some rows, returns some, and then closes its input without reading the rest. */
public final class LimitOperator extends SingleInputOperator {
  private long toSkip;
  private long toReturn;

  public LimitOperator(long offset, long count, BatchOperator input) {
    super(input);
    this.toSkip = offset;
    this.toReturn = count;
  }

  @Override
  public void allowReuse() {
    input.allowReuse();
  }

  @Override
  public @Nullable Batch next() {
    while (toReturn > 0) {
      Batch batch = input.next();
      if (batch == null) {
        return null;
      }
      int skipped = (int) Math.min(toSkip, batch.rows());
      int returned = (int) Math.min(toReturn, batch.rows() - skipped);
      toSkip -= skipped;
      toReturn -= returned;
      if (returned > 0) {
        return batch.slice(skipped, skipped + returned);
      }
    }
    input.close();
    return null;
  }
}
