package io.stowage.execution.rowwise;

import io.stowage.columns.expression.CompiledProjection;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Project;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Computes each batch's new columns from its old ones. */
public final class ProjectOperator extends SingleInputOperator {
  private final List<Column> columns;

  /** Columns that are known to be passed on unchanged. */
  private final List<Column> kept;

  private final BatchProjection projection;
  private Batch batch = Batch.of(0);
  private int position;
  private VectorArena arena = VectorArena.HEAP;

  /** Computes the new columns for at least one of a batch's rows, from a given one on. */
  private interface BatchProjection {
    Batch apply(Batch batch, int from);
  }

  private ProjectOperator(
      List<Column> columns, List<Column> kept, BatchProjection projection, BatchOperator input) {
    super(input);
    this.columns = columns;
    this.kept = kept;
    this.projection = projection;
  }

  public static BatchOperator of(Project plan, BatchOperator input) {
    List<Expr> values = plan.assignments().stream().map(Project.Assignment::value).toList();
    List<Column> columns = plan.columns(List.of(input.columns()));
    List<Column> kept =
        plan.assignments().stream()
            .filter(Project.Assignment::isKept)
            .map(Project.Assignment::column)
            .toList();
    return new ProjectOperator(
        columns, kept, CompiledProjection.compile(values, input.columns())::apply, input);
  }

  /** The input's columns at {@code positions}, under the names {@code columns}. */
  public static BatchOperator picking(List<Column> columns, int[] positions, BatchOperator input) {
    return new ProjectOperator(columns, List.of(), (batch, _) -> batch.project(positions), input);
  }

  /** Some of the input's columns, perhaps repeated. */
  public static BatchOperator keeping(List<Column> columns, BatchOperator input) {
    return picking(columns, input.positionsOf(columns), input);
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public void allowReuse() {
    arena = VectorArena.reusing();
    input.allowReuse();
  }

  @Override
  public Optional<BucketCursor> inBuckets(List<Column> keys) {
    return input
        .inBuckets(keys.stream().filter(kept::contains).toList())
        .map(BucketCursor::unbounded);
  }

  @Override
  public @Nullable Batch next() {
    arena.recycle();
    if (position == batch.rows()) {
      Batch next = input.next();
      if (next == null) {
        return null;
      }
      batch = next;
      position = 0;
    }
    Batch results = projection.apply(batch.drawingFrom(arena), position);
    position += results.rows();
    if (position == batch.rows()) {
      batch = Batch.of(0);
      position = 0;
    }
    return results;
  }
}
