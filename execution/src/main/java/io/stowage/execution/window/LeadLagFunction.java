package io.stowage.execution.window;

import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBlend;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Values;
import io.stowage.model.type.Value;
import java.util.Arrays;
import java.util.List;

/** LEAD and LAG. They keep, or read ahead, only as many rows as their offset. */
final class LeadLagFunction implements WindowFunction {
  private final WindowCall.LeadOrLag call;
  private final int position;
  private final Vector missing;
  private final long offset;
  private final List<Column> columns;
  private final WindowColumnCursor argument;
  private final NonNullRowFinder nonNull;
  private long[] rowsWithValues = new long[0];
  private long firstRowNeeded;

  LeadLagFunction(WindowCall.LeadOrLag call, WindowRowBuffer pages, List<Column> columns) {
    this.position = ColumnPositions.position(call.argument(), columns);
    this.missing = Vector.allNull(call.output().type(), 1);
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
    if (call.ignoresNulls()) {
      findValues(page);
    } else if (page.endsOpen()) {
      if (offset > 0) {
        var _ = page.partitions().ends(offset);
      }
      firstRowNeeded = Math.max(page.end() + offset, page.partitions().startOf(page.rows() - 1));
    }
    return (from, to) -> {
      int[] found = page.arena().ints(to - from);
      Vector shifted =
          to - from == page.rows()
                  && !call.ignoresNulls()
                  && Math.abs(offset) < page.rows()
                  && !call.output().type().isByteString()
              ? shiftPage(page, found)
              : gather(page, from, to, found, from);
      return call.fallback() instanceof Literal literal && literal.value() instanceof Value.Null
          ? shifted
          : VectorBlend.choose(
              found,
              shifted,
              ColumnPositions.vector(call.fallback(), columns, page.batch().slice(from, to)),
              page.arena());
    };
  }

  private void findValues(CurrentWindowPage page) {
    WindowGroupBoundaries partitions = page.partitions();
    int ahead = offset > 0 ? 1 : 0;
    nonNull.advance(page);
    rowsWithValues = page.arena().longs(page.rows());
    for (int i = 0; i < page.rows(); i++) {
      long end = partitions.endOf(i, ahead * WindowGroupBoundaries.ALL_THE_WAY);
      rowsWithValues[i] =
          nonNull.find(page.start() + i + ahead, offset - ahead, partitions.startOf(i), end);
    }
    firstRowNeeded = nonNull.firstRowNeeded();
  }

  /** The row whose value the page's row at this position gets, or -1. */
  private long partnerOf(CurrentWindowPage page, int at) {
    if (call.ignoresNulls()) {
      return rowsWithValues[at];
    }
    WindowGroupBoundaries partitions = page.partitions();
    long row = page.start() + at + offset;
    long room = offset < 0 ? row - partitions.startOf(at) : partitions.endOf(at, offset) - 1 - row;
    return row | (room >> 63);
  }

  /** Copies the page's own column, and looks only the rows at its edge up in other pages. */
  private Vector shiftPage(CurrentWindowPage page, int[] found) {
    int rows = page.rows();
    int distance = (int) Math.abs(offset);
    Vector own = page.batch().column(position).drawingFrom(page.arena());
    findWithinPage(page, found);
    int first = offset < 0 ? 0 : rows - distance;
    Vector edge =
        (offset < 0 ? page.startsOpen() : page.endsOpen())
            ? gather(page, first, first + distance, found, 0)
            : missing.repeat(0, distance);
    Vector shifted =
        Vector.concat(
            offset < 0
                ? List.of(edge, own.head(rows - distance))
                : List.of(own.slice(distance, rows), edge),
            page.arena());
    return shifted.withNulls(
        NullMasks.either(
            shifted.nulls(), NullMasks.atZeros(found, rows, page.arena()), rows, page.arena()));
  }

  /** Writes 1 for each row that has its partner in the same page, and otherwise 0. */
  private void findWithinPage(CurrentWindowPage page, int[] found) {
    int rows = page.rows();
    int distance = (int) Math.abs(offset);
    if (distance == 1) {
      int[] marks = page.partitions().marks();
      for (int i = 0; i < rows; i++) {
        found[i] = 1 - marks[i];
      }
    } else {
      int[] starts = page.partitions().starts();
      for (int i = 0; i < rows; i++) {
        found[i] = ~(i - distance - starts[i]) >>> 31;
      }
    }
    Arrays.fill(found, 0, distance, 0);
    if (offset > 0) {
      // A row has a later partner if that one has an earlier one.
      System.arraycopy(found, distance, found, 0, rows - distance);
      Arrays.fill(found, rows - distance, rows, 0);
    }
  }

  /** Looks some rows' partners up, and notes which have one, {@code skipped} places earlier. */
  private Vector gather(CurrentWindowPage page, int from, int to, int[] found, int skipped) {
    long[] rows = page.arena().longs(to - from);
    for (int i = from; i < to; i++) {
      rows[i - from] = partnerOf(page, i);
      found[i - skipped] = (int) (~rows[i - from] >>> 63);
    }
    return argument.gather(rows, 0, to - from, call.output().type(), page.arena());
  }

  @Override
  public long firstRowNeeded() {
    return firstRowNeeded;
  }
}
