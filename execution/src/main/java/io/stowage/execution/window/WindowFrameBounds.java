package io.stowage.execution.window;

import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.IntArrays;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntToLongFunction;

/**
 * Computes the window frame of each row of the current page, as the row numbers from {@code from}
 * up to {@code to}. Neither bound ever decreases from one row to the next, so a function that
 * follows them visits each row once.
 */
final class WindowFrameBounds {
  /** Finds one side of each row's frame: its first row, or the row after its last. */
  interface Edge {
    Edges locate(CurrentWindowPage page);

    default long firstRowNeeded() {
      return Long.MAX_VALUE;
    }
  }

  /**
   * One side of a page's frames, as {@linkplain WindowGroupBoundaries positions} and as row
   * numbers.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Edges(int[] positions, IntToLongFunction rows) {}

  private final Edge start;
  private final Edge end;
  private Edges from = new Edges(new int[0], _ -> 0);
  private Edges to = from;

  WindowFrameBounds(
      WindowFrame frame, List<SortKey> order, WindowRowBuffer pages, List<Column> columns) {
    BiFunction<Optional<Literal>, Boolean, Edge> edge =
        (distance, isEnd) -> {
          if (distance.isEmpty()) {
            return edgeOf(CurrentWindowPage::partitions, isEnd);
          }
          Value value = distance.get().value();
          if (frame.unit() == WindowFrame.Unit.ROWS) {
            return rowsAway(((Value.Whole) value).value(), isEnd);
          }
          long days = frame.days().map(it -> isEnd ? it.inEnd() : it.inStart()).orElse(0L);
          SqlTimeZone zone =
              frame.days().map(it -> SqlTimeZone.named(it.zone())).orElse(SqlTimeZone.UTC);
          return isZero(value) && days == 0
              ? edgeOf(CurrentWindowPage::peers, isEnd)
              : new RangeFrameEdge(order.getFirst(), value, days, zone, isEnd, pages, columns);
        };
    this.start = edge.apply(frame.start(), false);
    this.end = edge.apply(frame.end(), true);
  }

  void advance(CurrentWindowPage page) {
    from = start.locate(page);
    to = end.locate(page);
  }

  long from(int position) {
    return from.rows().applyAsLong(position);
  }

  long to(int position) {
    return Math.max(to.rows().applyAsLong(position), from(position));
  }

  int[] fromPositions() {
    return from.positions();
  }

  /** That of an empty frame may be before its start. */
  int[] toPositions() {
    return to.positions();
  }

  long firstRowNeeded() {
    return Math.min(start.firstRowNeeded(), end.firstRowNeeded());
  }

  private static Edge edgeOf(
      Function<CurrentWindowPage, WindowGroupBoundaries> kind, boolean isEnd) {
    return page -> {
      WindowGroupBoundaries groups = kind.apply(page);
      return isEnd
          ? new Edges(
              groups.ends(WindowGroupBoundaries.ALL_THE_WAY),
              i -> groups.endOf(i, WindowGroupBoundaries.ALL_THE_WAY))
          : new Edges(groups.starts(), groups::startOf);
    };
  }

  private static Edge rowsAway(long distance, boolean isEnd) {
    long step =
        Math.clamp(distance, -WindowGroupBoundaries.ALL_THE_WAY, WindowGroupBoundaries.ALL_THE_WAY)
            + (isEnd ? 1 : 0);
    int shortStep = Math.clamp(step, -WindowGroupBoundaries.FAR, WindowGroupBoundaries.FAR);
    return page -> {
      WindowGroupBoundaries partitions = page.partitions();
      int rows = page.rows();
      long first = page.start() + step;
      int[] edges = IntArrays.linear(shortStep, 1, SelectionVectors.all(rows), rows, page.arena());
      if (step < 0) {
        int[] starts = partitions.starts();
        for (int i = 0; i < rows; i++) {
          edges[i] = Math.max(edges[i], starts[i]);
        }
        return new Edges(edges, i -> Math.max(first + i, partitions.startOf(i)));
      }
      if (step > 1) {
        int[] ends = partitions.ends(step - 1);
        for (int i = 0; i < rows; i++) {
          edges[i] = Math.min(edges[i], ends[i]);
        }
        return new Edges(edges, i -> Math.min(first + i, partitions.endOf(i, step - 1)));
      }
      return new Edges(edges, i -> first + i);
    };
  }

  private static boolean isZero(Value distance) {
    return switch (distance) {
      case Value.Whole(long value) -> value == 0;
      case Value.Real(double value) -> value == 0;
      case Value.Exact(BigDecimal value) -> value.signum() == 0;
      case Value.Null _, Value.Text _, Value.Binary _ -> false;
    };
  }
}
