package io.stowage.execution.rowwise;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Values;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Generates one task's share of the rows of a series or of a VALUES list. */
public final class RowGeneratorOperator implements BatchOperator {
  private interface Generator {
    Batch rows(long first, int count);
  }

  private final List<Column> columns;
  private final Generator generator;
  private final long end;
  private long position;

  private RowGeneratorOperator(
      List<Column> columns, long rows, TaskInput.Portion portion, Generator generator) {
    this.columns = columns;
    this.generator = generator;
    this.position = startOf(portion.index(), portion.count(), rows);
    this.end = startOf(portion.index() + 1, portion.count(), rows);
  }

  public static BatchOperator of(GenerateSeries plan, TaskInput.Portion portion) {
    return new RowGeneratorOperator(
        List.of(plan.column()), plan.count(), portion, (first, count) -> terms(plan, first, count));
  }

  public static BatchOperator of(Values plan, TaskInput.Portion portion) {
    List<DataType> types = ColumnPositions.types(plan.columns());
    return new RowGeneratorOperator(
        plan.columns(),
        plan.rows().size(),
        portion,
        (first, count) ->
            Batch.ofRows(types, plan.rows().subList((int) first, (int) first + count)));
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    int count = (int) Math.min(Batch.TARGET_ROWS, end - position);
    position += count;
    return count == 0 ? null : generator.rows(position - count, count);
  }

  @Override
  public void close() {}

  private static long startOf(int portion, int portions, long rows) {
    return rows / portions * portion + Math.min(portion, rows % portions);
  }

  /** A product may wrap around, but every term fits, so the sum wraps back. */
  private static Batch terms(GenerateSeries series, long first, int count) {
    long[] values = new long[count];
    long step = series.step();
    long start = series.first() + first * step;
    for (int i = 0; i < count; i++) {
      values[i] = start + i * step;
    }
    long last = values[count - 1];
    return Batch.of(
        count,
        LongVector.bounded(
            values, Math.min(start, last), Math.max(start, last), null, count, VectorArena.HEAP));
  }
}
