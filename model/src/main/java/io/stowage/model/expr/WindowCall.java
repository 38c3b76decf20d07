package io.stowage.model.expr;

import java.util.stream.Stream;

/** One window function and the column that receives it. */
public sealed interface WindowCall {
  Column output();

  /** A function of the row's position alone. */
  record Ranking(Column output, Kind kind) implements WindowCall {
    /** The first three give a BIGINT, the others a DOUBLE. */
    public enum Kind {
      ROW_NUMBER,
      RANK,
      DENSE_RANK,
      PERCENT_RANK,
      CUME_DIST
    }
  }

  /** NTILE. */
  record Tile(Column output, long tiles) implements WindowCall {}

  /** LEAD, or with a negative offset LAG. */
  record Shift(Column output, Column argument, long offset, Operand fallback)
      implements WindowCall {}

  /** FIRST_VALUE or NTH_VALUE for a position from 1 up; LAST_VALUE for -1. */
  record Nth(Column output, Column argument, long position, Frame frame) implements WindowCall {}

  /** An aggregate over a frame. */
  record Framed(AggregateCall aggregate, Frame frame) implements WindowCall {
    @Override
    public Column output() {
      return aggregate.output();
    }
  }

  default Stream<Column> inputs() {
    return switch (this) {
      case Ranking _, Tile _ -> Stream.empty();
      case Shift shift -> Stream.concat(Stream.of(shift.argument()), shift.fallback().columns());
      case Nth nth -> Stream.of(nth.argument());
      case Framed framed -> framed.aggregate().inputs();
    };
  }
}
