package io.stowage.execution.spill;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.expr.Column;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the numbered batches of a buffer or spill file in order, and then closes the given source.
 */
final class BufferedBatchReader implements BatchOperator {
  private final List<Column> columns;
  private final int count;
  private final IntFunction<Batch> batches;
  private final CloseableResource source;
  private int position;

  BufferedBatchReader(
      List<Column> columns, int count, IntFunction<Batch> batches, CloseableResource source) {
    this.columns = columns;
    this.count = count;
    this.batches = batches;
    this.source = source;
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    if (position < count) {
      return batches.apply(position++);
    }
    close();
    return null;
  }

  @Override
  public void close() {
    position = count;
    source.close();
  }
}
