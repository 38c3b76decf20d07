package io.stowage.execution.rowwise;

import io.stowage.columns.expression.Projection;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Pipe;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Project;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Computes each batch's new columns from its old ones. */
public final class ProjectOperator extends Pipe {
  private final List<Column> columns;
  private final UnaryOperator<Batch> projection;

  private ProjectOperator(List<Column> columns, UnaryOperator<Batch> projection, Operator input) {
    super(input);
    this.columns = columns;
    this.projection = projection;
  }

  public static Operator of(Project plan, Operator input) {
    List<Expr> values = plan.assignments().stream().map(Project.Assignment::value).toList();
    List<Column> columns = plan.columns(List.of(input.columns()));
    return new ProjectOperator(columns, Projection.compile(values, input.columns())::apply, input);
  }

  /** The input's columns at {@code positions}, under the names {@code columns}. */
  public static Operator picking(List<Column> columns, int[] positions, Operator input) {
    return new ProjectOperator(columns, batch -> batch.project(positions), input);
  }

  /** Some of the input's columns, perhaps repeated. */
  public static Operator keeping(List<Column> columns, Operator input) {
    return picking(columns, input.positionsOf(columns), input);
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = input.next();
    return batch == null ? null : projection.apply(batch);
  }
}
