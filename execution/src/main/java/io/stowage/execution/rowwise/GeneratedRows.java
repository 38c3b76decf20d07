package io.stowage.execution.rowwise;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.operator.Columns;
import io.stowage.execution.operator.Operator;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.Values;
import io.stowage.model.stage.Source;
import io.stowage.model.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Generates one task's share of the rows of a series or of a VALUES list. */
public final class GeneratedRows implements Operator {
  private interface Generator {
    Batch rows(long first, int count);
  }

  private final List<Column> columns;
  private final Generator generator;
  private final long end;
  private long position;

  private GeneratedRows(
      List<Column> columns, long rows, Source.Stretch stretch, Generator generator) {
    this.columns = columns;
    this.generator = generator;
    this.position = startOf(stretch.index(), stretch.count(), rows);
    this.end = startOf(stretch.index() + 1, stretch.count(), rows);
  }

  public static Operator of(Series plan, Source.Stretch stretch) {
    return new GeneratedRows(
        List.of(plan.column()), plan.count(), stretch, (first, count) -> terms(plan, first, count));
  }

  public static Operator of(Values plan, Source.Stretch stretch) {
    List<DataType> types = Columns.types(plan.columns());
    return new GeneratedRows(
        plan.columns(),
        plan.rows().size(),
        stretch,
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

  private static long startOf(int stretch, int stretches, long rows) {
    return rows / stretches * stretch + Math.min(stretch, rows % stretches);
  }

  /** A product may wrap around, but every term fits, so the sum wraps back. */
  private static Batch terms(Series series, long first, int count) {
    long[] values = new long[count];
    long step = series.step();
    long start = series.first() + first * step;
    for (int i = 0; i < count; i++) {
      values[i] = start + i * step;
    }
    return Batch.of(count, LongVector.of(values));
  }
}
