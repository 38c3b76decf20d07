package io.stowage.execution.window;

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

/**
 * Computes the window frame of each row of the current page, as the row numbers from {@code from}
 * up to {@code to}. Neither bound ever decreases from one row to the next, so a function that
 * follows them visits each row once.
 */
final class WindowFrameBounds {
  /** Finds one side of each row's frame: its first row, or the row after its last. */
  interface Edge {
    void locate(CurrentWindowPage page, long[] edges);

    default long firstRowNeeded() {
      return Long.MAX_VALUE;
    }
  }

  private final Edge start;
  private final Edge end;
  private long[] from = new long[0];
  private long[] to = new long[0];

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
    if (from.length < page.rows()) {
      from = new long[page.rows()];
      to = new long[page.rows()];
    }
    start.locate(page, from);
    end.locate(page, to);
    for (int i = 0; i < page.rows(); i++) {
      to[i] = Math.max(to[i], from[i]);
    }
  }

  long[] from() {
    return from;
  }

  long[] to() {
    return to;
  }

  long firstRowNeeded() {
    return Math.min(start.firstRowNeeded(), end.firstRowNeeded());
  }

  private static Edge edgeOf(
      Function<CurrentWindowPage, WindowGroupBoundaries> kind, boolean isEnd) {
    return (page, edges) -> {
      WindowGroupBoundaries groups = kind.apply(page);
      long[] found = isEnd ? groups.ends(WindowGroupBoundaries.ALL_THE_WAY) : groups.starts();
      System.arraycopy(found, 0, edges, 0, page.rows());
    };
  }

  private static Edge rowsAway(long distance, boolean isEnd) {
    long step =
        Math.clamp(distance, -WindowGroupBoundaries.ALL_THE_WAY, WindowGroupBoundaries.ALL_THE_WAY)
            + (isEnd ? 1 : 0);
    return (page, edges) -> {
      long[] starts = page.partitions().starts();
      long[] ends = page.partitions().ends(Math.max(step - 1, 0));
      long first = page.start() + step;
      for (int i = 0; i < page.rows(); i++) {
        edges[i] = Math.min(Math.max(first + i, starts[i]), ends[i]);
      }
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
