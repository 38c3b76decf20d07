package io.stowage.execution.rowwise;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Resource;
import io.stowage.model.expr.Column;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of some inputs, one input after the other. Each is closed when it ends. */
public final class Concatenation implements Operator {
  private final List<Column> columns;
  private final Deque<Operator> inputs;

  public Concatenation(List<Column> columns, List<Operator> inputs) {
    this.columns = columns;
    this.inputs = new ArrayDeque<>(inputs);
  }

  @Override
  public List<Column> columns() {
    return columns;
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
    Resource.closeAll(inputs);
  }
}
