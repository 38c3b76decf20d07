package io.stowage.execution.task;

import io.stowage.columns.route.KeyIntervalFilter;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.NullMasks;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.property.Distribution;
import java.util.List;

/**
 * Keeps the rows that belong to one task, out of a file or task output that several tasks read.
 *
 * <p>After an outer join has padded the keys with NULLs, a row's key may route outside the interval
 * of the output that holds it, to a task that does not read that output. Such stray rows are given
 * to the task in whose interval the output starts.
 */
public final class TaskKeyRangeFilter {
  private final Distribution.Partitioned spread;
  private final List<Column> columns;
  private final KeyIntervalFilter filter;
  private final boolean takesStrays;

  /**
   * Creates the filter for one partition of a stage.
   *
   * @param whole the interval of the file or task output, whose rows have {@code columns}
   */
  public TaskKeyRangeFilter(
      Distribution.Partitioned spread,
      RoutingInterval whole,
      Scheme cuts,
      int partition,
      List<Column> columns) {
    this.spread = spread;
    this.columns = columns;
    this.filter = new KeyIntervalFilter(cuts.routing(), cuts.interval(partition));
    this.takesStrays = whole.from().map(cuts::partitionOf).orElse(0) == partition;
  }

  public Batch apply(Batch batch) {
    Batch keys = ColumnPositions.vectors(spread.keys(), columns, batch);
    boolean[] strays = null;
    for (int k = 0; k < keys.width() && !spread.nullsTogether(); k++) {
      strays = NullMasks.either(strays, keys.column(k).nulls(), keys.rows());
    }
    if (strays == null) {
      return filter.apply(batch, keys);
    }
    int[] rows = new int[batch.rows()];
    boolean[] inside = new boolean[batch.rows()];
    for (int i = filter.select(keys, rows) - 1; i >= 0; i--) {
      inside[rows[i]] = true;
    }
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count += (strays[row] ? takesStrays : inside[row]) ? 1 : 0;
    }
    return batch.select(rows, count);
  }
}
