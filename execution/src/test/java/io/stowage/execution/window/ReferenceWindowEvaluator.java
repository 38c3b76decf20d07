package io.stowage.execution.window;

import io.stowage.columns.vector.RandomNumerics;
import io.stowage.execution.sample.TestRowSet;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Window functions by their definitions, over one sorted partition. */
record ReferenceWindowEvaluator(TestRowSet partition, List<SortKey> order) {
  Value value(WindowCall call, int row) {
    return switch (call) {
      case WindowCall.Ranking ranking -> rank(ranking.kind(), row);
      case WindowCall.Ntile tile -> tile(tile.tiles(), row);
      case WindowCall.LeadOrLag shift -> {
        int step = shift.offset() < 0 ? -1 : 1;
        yield IntStream.iterate(row, other -> other >= 0 && other < size(), other -> other + step)
            .filter(
                other ->
                    other == row
                        || !shift.ignoresNulls()
                        || !at(other, shift.argument()).equals(Value.NULL))
            .skip(Math.abs(shift.offset()))
            .mapToObj(other -> at(other, shift.argument()))
            .findFirst()
            .orElseGet(() -> at(row, shift.fallback()));
      }
      case WindowCall.NthValue nth -> {
        int[] frame =
            frame(nth.frame(), row)
                .filter(
                    other -> !nth.ignoresNulls() || !at(other, nth.argument()).equals(Value.NULL))
                .toArray();
        long index = nth.position() < 0 ? frame.length - 1 : nth.position() - 1;
        yield index >= 0 && index < frame.length
            ? at(frame[(int) index], nth.argument())
            : Value.NULL;
      }
      case WindowCall.FramedAggregate(AggregateCall aggregate, WindowFrame frame) ->
          aggregate(
              aggregate,
              frame(frame, row)
                  .filter(
                      r ->
                          aggregate
                              .filter()
                              .map(f -> at(r, f))
                              .orElse(Value.TRUE)
                              .equals(Value.TRUE))
                  .mapToObj(r -> aggregate.argument().map(a -> at(r, a)).orElse(Value.TRUE))
                  .filter(value -> !value.equals(Value.NULL))
                  .toList());
    };
  }

  private Value rank(WindowCall.Ranking.Kind kind, int row) {
    Comparator<List<Value>> byOrder = partition.comparator(order);
    List<List<Value>> rows = partition.rows();
    long before = rows.stream().filter(r -> byOrder.compare(r, rows.get(row)) < 0).count();
    long upTo = rows.stream().filter(r -> byOrder.compare(r, rows.get(row)) <= 0).count();
    return switch (kind) {
      case ROW_NUMBER -> new Value.Whole(row + 1);
      case RANK -> new Value.Whole(before + 1);
      case DENSE_RANK ->
          new Value.Whole(
              1
                  + IntStream.range(0, row)
                      .filter(r -> byOrder.compare(rows.get(r), rows.get(r + 1)) != 0)
                      .count());
      case PERCENT_RANK -> new Value.Real(size() == 1 ? 0 : (double) before / (size() - 1));
      case CUME_DIST -> new Value.Real((double) upTo / size());
    };
  }

  private Value tile(long tiles, int row) {
    long tile = 0;
    for (long covered = 0; covered <= row; tile++) {
      covered += size() / tiles + (tile < size() % tiles ? 1 : 0);
    }
    return new Value.Whole(tile);
  }

  private IntStream frame(WindowFrame frame, int row) {
    return IntStream.range(0, size())
        .filter(
            r -> frame.start().map(d -> side(frame.unit(), r, row, d.value()) >= 0).orElse(true))
        .filter(r -> frame.end().map(d -> side(frame.unit(), r, row, d.value()) <= 0).orElse(true));
  }

  /** Whether a row is before, at or after the point at a distance from the current row. */
  private int side(WindowFrame.Unit unit, int row, int current, Value distance) {
    if (unit == WindowFrame.Unit.ROWS) {
      return Long.compare(row - current, ((Value.Whole) distance).value());
    }
    if (exact(distance).signum() == 0) {
      return partition
          .comparator(order)
          .compare(partition.rows().get(row), partition.rows().get(current));
    }
    SortKey key = order.getFirst();
    Value mine = at(row, key.column());
    Value base = at(current, key.column());
    if (mine.equals(Value.NULL) || base.equals(Value.NULL)) {
      return key.direction().compare(mine, base);
    }
    BigDecimal step = key.direction().descending() ? exact(distance).negate() : exact(distance);
    return base instanceof Value.Real(double real)
        ? key.direction().compare(mine, new Value.Real(real + step.doubleValue()))
        : key.direction()
            .compare(
                mine instanceof Value.Real ? mine : new Value.Exact(exact(mine)),
                new Value.Exact(exact(base).add(step)));
  }

  private static Value aggregate(AggregateCall call, List<Value> values) {
    return switch (call.function()) {
      case COUNT -> new Value.Whole(values.size());
      case MIN, BOOL_AND ->
          RandomNumerics.withMostPlaces(
              values.stream().min(Value::compare).orElse(Value.NULL), values);
      case MAX, BOOL_OR ->
          RandomNumerics.withMostPlaces(
              values.stream().max(Value::compare).orElse(Value.NULL), values);
      case SUM -> values.isEmpty() ? Value.NULL : sum(values, call.output().type());
      case BIT_AND ->
          values.stream().reduce((a, b) -> new Value.Whole(whole(a) & whole(b))).orElse(Value.NULL);
      case BIT_OR ->
          values.stream().reduce((a, b) -> new Value.Whole(whole(a) | whole(b))).orElse(Value.NULL);
      case VAR_POP, VAR_SAMP, APPROX_COUNT_DISTINCT, COVAR_POP, COVAR_SAMP, CORR, STRING_AGG ->
          throw new IllegalArgumentException("no reference for " + call);
    };
  }

  private static Value sum(List<Value> values, DataType type) {
    double nonFinite = 0;
    BigDecimal total = BigDecimal.ZERO;
    for (Value value : values) {
      if (value instanceof Value.Real(double real) && !Double.isFinite(real)) {
        nonFinite += real;
      } else {
        total = total.add(exact(value));
      }
    }
    return type.equals(DataType.DOUBLE) || nonFinite != 0
        ? new Value.Real(nonFinite != 0 ? nonFinite : total.doubleValue())
        : new Value.Exact(total);
  }

  private static long whole(Value integer) {
    return ((Value.Whole) integer).value();
  }

  private static BigDecimal exact(Value number) {
    return switch (number) {
      case Value.Whole(long value) -> BigDecimal.valueOf(value);
      case Value.Real(double value) -> new BigDecimal(value);
      case Value.Exact(BigDecimal value) -> value;
      case Value.Null _, Value.Text _, Value.Binary _ ->
          throw new IllegalArgumentException("no number: " + number);
    };
  }

  private Value at(int row, ColumnOrLiteral operand) {
    return switch (operand) {
      case Column column -> partition.value(partition.rows().get(row), column);
      case Literal literal -> literal.value();
    };
  }

  private int size() {
    return partition.rows().size();
  }
}
