package io.stowage.execution.operator;

import io.stowage.model.expr.Column;
import java.util.List;

/**
 * The base class of operators with one input. By default the output has the same columns as the
 * input.
 */
public abstract class SingleInputOperator implements BatchOperator {
  protected final BatchOperator input;

  protected SingleInputOperator(BatchOperator input) {
    this.input = input;
  }

  @Override
  public List<Column> columns() {
    return input.columns();
  }

  @Override
  public void close() {
    input.close();
  }
}
