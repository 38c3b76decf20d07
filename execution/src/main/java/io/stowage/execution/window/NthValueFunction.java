package io.stowage.execution.window;

import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Values;
import java.util.List;

/** FIRST_VALUE, NTH_VALUE and LAST_VALUE. */
final class NthValueFunction implements WindowFunction {
  private final WindowCall.NthValue call;
  private final WindowFrameBounds frames;
  private final WindowColumnCursor argument;
  private final NonNullRowFinder nonNull;
  private long firstRowNeeded;

  NthValueFunction(
      WindowCall.NthValue call,
      WindowFrameBounds frames,
      WindowRowBuffer pages,
      List<Column> columns) {
    int position = ColumnPositions.position(call.argument(), columns);
    this.call = call;
    this.frames = frames;
    this.nonNull = new NonNullRowFinder(pages, position);
    this.argument = new WindowColumnCursor(pages, batch -> batch.column(position));
  }

  @Override
  public Values evaluate(CurrentWindowPage page) {
    frames.advance(page);
    nonNull.advance(page);

    long position = call.position();
    long[] rows = new long[page.rows()];
    for (int i = 0; i < rows.length; i++) {
      long from = frames.from(i);
      long to = frames.to(i);
      long row = position < 0 ? to - 1 : from + position - 1;
      if (call.ignoresNulls()) {
        rows[i] =
            position < 0
                ? nonNull.find(to, -1, from, to)
                : nonNull.find(from, position - 1, from, to);
      } else {
        rows[i] = to - from >= Math.abs(position) ? row : -1;
      }
    }

    long last = rows[rows.length - 1];
    // Once it has been found, the n-th row of a frame without a start stays in the cursor's hands.
    boolean settled = call.frame().start().isEmpty() && position > 0 && last >= 0;
    firstRowNeeded = settled ? Long.MAX_VALUE : Math.max(last, frames.from(rows.length - 1));
    return (first, end) -> argument.gather(rows, first, end, call.output().type(), page.arena());
  }

  @Override
  public long firstRowNeeded() {
    return Math.min(
        call.ignoresNulls() ? nonNull.firstRowNeeded() : firstRowNeeded, frames.firstRowNeeded());
  }
}
