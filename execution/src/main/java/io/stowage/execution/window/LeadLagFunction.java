package io.stowage.execution.window;

import io.stowage.columns.vector.Vector;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Values;
import io.stowage.model.type.Value;
import java.util.List;

/** LEAD and LAG. They keep, or read ahead, only as many rows as their offset. */
final class LeadLagFunction implements WindowFunction {
  private final WindowCall.LeadOrLag call;
  private final long offset;
  private final List<Column> columns;
  private final WindowColumnCursor argument;
  private final NonNullRowFinder nonNull;
  private long firstRowNeeded;

  LeadLagFunction(WindowCall.LeadOrLag call, WindowRowBuffer pages, List<Column> columns) {
    int position = ColumnPositions.position(call.argument(), columns);
    this.call = call;
    this.offset =
        Math.clamp(
            call.offset(), -WindowGroupBoundaries.ALL_THE_WAY, WindowGroupBoundaries.ALL_THE_WAY);
    this.columns = columns;
    this.nonNull = new NonNullRowFinder(pages, position);
    this.argument = new WindowColumnCursor(pages, batch -> batch.column(position));
  }

  @Override
  public Values evaluate(CurrentWindowPage page) {
    long[] rows = call.ignoresNulls() ? rowsWithValues(page) : rows(page);
    return (from, to) -> {
      Vector shifted = argument.gather(rows, from, to, call.output().type(), page.arena());
      return call.fallback() instanceof Literal literal && literal.value() instanceof Value.Null
          ? shifted
          : withFallback(
              shifted,
              rows,
              from,
              ColumnPositions.vector(call.fallback(), columns, page.batch().slice(from, to)));
    };
  }

  private long[] rows(CurrentWindowPage page) {
    long[] starts = page.partitions().starts();
    long[] ends = page.partitions().ends(Math.max(offset, 0));
    long[] rows = page.arena().longs(page.rows());
    long first = page.start() + offset;
    for (int i = 0; i < page.rows(); i++) {
      long row = first + i;
      rows[i] = row | (((row - starts[i]) | (ends[i] - 1 - row)) >> 63);
    }
    firstRowNeeded = Math.max(page.end() + offset, starts[page.rows() - 1]);
    return rows;
  }

  private long[] rowsWithValues(CurrentWindowPage page) {
    long[] starts = page.partitions().starts();
    long[] ends = page.partitions().ends(offset > 0 ? WindowGroupBoundaries.ALL_THE_WAY : 0);
    long[] rows = page.arena().longs(page.rows());
    int ahead = offset > 0 ? 1 : 0;
    for (int i = 0; i < page.rows(); i++) {
      rows[i] = nonNull.find(page.start() + i + ahead, offset - ahead, starts[i], ends[i]);
    }
    firstRowNeeded = nonNull.firstRowNeeded();
    return rows;
  }

  @Override
  public long firstRowNeeded() {
    return firstRowNeeded;
  }

  private static Vector withFallback(Vector shifted, long[] rows, int from, Vector fallback) {
    int[] chosen = new int[shifted.size()];
    for (int i = 0; i < chosen.length; i++) {
      chosen[i] = rows[from + i] < 0 ? chosen.length + i : i;
    }
    return Vector.concat(List.of(shifted, fallback)).gather(chosen, chosen.length);
  }
}
