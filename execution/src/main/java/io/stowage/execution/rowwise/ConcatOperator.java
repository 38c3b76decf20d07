package io.stowage.execution.rowwise;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.expr.Column;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of some inputs, one input after the other. Each is closed when it ends. */
public final class ConcatOperator implements BatchOperator {
  private final List<Column> columns;
  private final Deque<BatchOperator> inputs;

  public ConcatOperator(List<Column> columns, List<BatchOperator> inputs) {
    this.columns = columns;
    this.inputs = new ArrayDeque<>(inputs);
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public void allowReuse() {
    inputs.forEach(BatchOperator::allowReuse);
  }

  @Override
  public @Nullable Batch next() {
    for (; !inputs.isEmpty(); inputs.removeFirst().close()) {
      Batch batch = inputs.getFirst().next();
      if (batch != null) {
        return batch;
      }
    }
    return null;
  }

  @Override
  public void close() {
    CloseableResource.closeAll(inputs);
  }
}
