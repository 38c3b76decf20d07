package io.stowage.sql.reference;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.plan.Window;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Window functions over the sorted rows of one window partition. */
final class ReferenceWindowFunctions {
  private final Window window;
  private final Comparator<InterpretedRow> order;
  private final List<InterpretedRow> rows;

  private ReferenceWindowFunctions(Window window, List<InterpretedRow> group) {
    this.window = window;
    this.order = InterpretedRow.order(window.order());
    this.rows = group.stream().sorted(order).toList();
  }

  /** Drops the rows past a rank limit, as an operator may, so that a wrong limit shows. */
  static Stream<InterpretedRow> over(Window window, List<InterpretedRow> group) {
    ReferenceWindowFunctions windows = new ReferenceWindowFunctions(window, group);
    return IntStream.range(0, group.size()).filter(windows::isWanted).mapToObj(windows::extend);
  }

  private boolean isWanted(int at) {
    return window.rankLimit().stream()
        .allMatch(
            limit -> ReferenceNumericFunctions.whole(rank(limit.kind(), at)) <= limit.limit());
  }

  private InterpretedRow extend(int at) {
    List<Column> outputs = window.calls().stream().map(WindowCall::output).toList();
    List<Value> values = window.calls().stream().map(call -> evaluate(call, at)).toList();
    return rows.get(at).plus(InterpretedRow.of(outputs, values));
  }

  private Value evaluate(WindowCall call, int at) {
    return switch (call) {
      case WindowCall.Ranking ranking -> rank(ranking.kind(), at);
      case WindowCall.Ntile tile -> new Value.Whole(tile(tile.tiles(), at));
      case WindowCall.LeadOrLag shift -> {
        int step = shift.offset() < 0 ? -1 : 1;
        yield IntStream.iterate(at, from -> from >= 0 && from < rows.size(), from -> from + step)
            .filter(
                from ->
                    from == at
                        || !shift.ignoresNulls()
                        || !rows.get(from).get(shift.argument()).equals(Value.NULL))
            .skip(Math.abs(shift.offset()))
            .mapToObj(from -> rows.get(from).get(shift.argument()))
            .findFirst()
            .orElseGet(() -> RowExpressionInterpreter.evaluate(shift.fallback(), rows.get(at)));
      }
      case WindowCall.NthValue nth -> {
        List<InterpretedRow> frame =
            frame(nth.frame(), at).stream()
                .filter(row -> !nth.ignoresNulls() || !row.get(nth.argument()).equals(Value.NULL))
                .toList();
        long index = nth.position() < 0 ? frame.size() - 1 : nth.position() - 1;
        yield index >= 0 && index < frame.size()
            ? frame.get((int) index).get(nth.argument())
            : Value.NULL;
      }
      case WindowCall.FramedAggregate framed ->
          ReferenceAggregateFunctions.over(framed.aggregate(), frame(framed.frame(), at));
    };
  }

  private Value rank(WindowCall.Ranking.Kind kind, int at) {
    List<InterpretedRow> before =
        rows.stream().filter(row -> order.compare(row, rows.get(at)) < 0).toList();
    long after = rows.stream().filter(row -> order.compare(row, rows.get(at)) > 0).count();
    List<Column> sortedBy = window.order().stream().map(SortKey::column).toList();
    return switch (kind) {
      case ROW_NUMBER -> new Value.Whole(at + 1L);
      case RANK -> new Value.Whole(before.size() + 1L);
      case DENSE_RANK -> new Value.Whole(InterpretedRow.groups(before, sortedBy).size() + 1L);
      case PERCENT_RANK -> new Value.Real(before.size() / Math.max(1.0, rows.size() - 1));
      case CUME_DIST -> new Value.Real((rows.size() - after) / (double) rows.size());
    };
  }

  private long tile(long tiles, int at) {
    long tile = 0;
    for (long dealt = 0; dealt <= at; tile++) {
      dealt += rows.size() / tiles + (tile < rows.size() % tiles ? 1 : 0);
    }
    return tile;
  }

  private List<InterpretedRow> frame(WindowFrame frame, int at) {
    return IntStream.range(0, rows.size())
        .filter(i -> frame.start().stream().allMatch(edge -> compare(frame, i, at, edge) >= 0))
        .filter(i -> frame.end().stream().allMatch(edge -> compare(frame, i, at, edge) <= 0))
        .mapToObj(rows::get)
        .toList();
  }

  /** Whether a row comes before, at or after the edge of the current row's frame. */
  private int compare(WindowFrame frame, int row, int current, Literal edge) {
    if (frame.unit() == WindowFrame.Unit.ROWS) {
      return Long.compare(row - current, ReferenceNumericFunctions.whole(edge.value()));
    }
    if (ReferenceNumericFunctions.real(edge.value()) == 0) {
      return order.compare(rows.get(row), rows.get(current));
    }
    SortKey key = window.order().getFirst();
    int sign = key.direction().descending() ? -1 : 1;
    Value bound =
        switch (rows.get(current).get(key.column())) {
          case Value.Whole(long value) ->
              new Value.Whole(value + sign * ReferenceNumericFunctions.whole(edge.value()));
          case Value.Real(double value) ->
              new Value.Real(value + sign * ReferenceNumericFunctions.real(edge.value()));
          case Value.Exact(BigDecimal value) ->
              new Value.Exact(
                  value.add(
                      ReferenceNumericFunctions.exact(edge.value())
                          .multiply(BigDecimal.valueOf(sign))));
          case Value.Null _, Value.Text _, Value.Binary _ -> Value.NULL;
        };
    return key.direction().compare(rows.get(row).get(key.column()), bound);
  }
}
