package io.stowage.execution.window;

import io.stowage.columns.vector.Vector;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.type.Value;
import java.util.List;

/** LEAD and LAG. They keep, or read ahead, only as many rows as their offset. */
final class LeadLagFunction implements WindowFunction {
  private final WindowCall.LeadOrLag call;
  private final long offset;
  private final List<Column> columns;
  private final WindowColumnCursor argument;
  private long firstRowNeeded;

  LeadLagFunction(WindowCall.LeadOrLag call, WindowRowBuffer pages, List<Column> columns) {
    int position = ColumnPositions.position(call.argument(), columns);
    this.call = call;
    this.offset =
        Math.clamp(
            call.offset(), -WindowGroupBoundaries.ALL_THE_WAY, WindowGroupBoundaries.ALL_THE_WAY);
    this.columns = columns;
    this.argument = new WindowColumnCursor(pages, batch -> batch.column(position));
  }

  @Override
  public Values evaluate(CurrentWindowPage page) {
    long[] starts = page.partitions().starts();
    long[] ends = page.partitions().ends(Math.max(offset, 0));
    long[] rows = new long[page.rows()];
    for (int i = 0; i < rows.length; i++) {
      long row = page.start() + i + offset;
      rows[i] = row >= starts[i] && row < ends[i] ? row : -1;
    }
    firstRowNeeded = Math.max(page.end() + offset, starts[rows.length - 1]);
    return (from, to) -> {
      Vector shifted = argument.gather(rows, from, to, call.output().type());
      return call.fallback() instanceof Literal literal && literal.value() instanceof Value.Null
          ? shifted
          : withFallback(
              shifted,
              rows,
              from,
              ColumnPositions.vector(call.fallback(), columns, page.batch().slice(from, to)));
    };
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
