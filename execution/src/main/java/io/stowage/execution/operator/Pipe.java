package io.stowage.execution.operator;

import io.stowage.model.expr.Column;
import java.util.List;

/** An operator over one input, whose columns it returns unless it says otherwise. */
public abstract class Pipe implements Operator {
  protected final Operator input;

  protected Pipe(Operator input) {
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
