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
  record Ntile(Column output, long tiles) implements WindowCall {}

  /** LEAD, or with a negative offset LAG. */
  record LeadOrLag(
      Column output, Column argument, long offset, ColumnOrLiteral fallback, boolean ignoresNulls)
      implements WindowCall {
    public LeadOrLag(Column output, Column argument, long offset, ColumnOrLiteral fallback) {
      this(output, argument, offset, fallback, false);
    }
  }

  /** FIRST_VALUE or NTH_VALUE for a position from 1 up; LAST_VALUE for -1. */
  record NthValue(
      Column output, Column argument, long position, WindowFrame frame, boolean ignoresNulls)
      implements WindowCall {
    public NthValue(Column output, Column argument, long position, WindowFrame frame) {
      this(output, argument, position, frame, false);
    }
  }

  /** An aggregate over a frame. */
  record FramedAggregate(AggregateCall aggregate, WindowFrame frame) implements WindowCall {
    @Override
    public Column output() {
      return aggregate.output();
    }
  }

  default Stream<Column> inputs() {
    return switch (this) {
      case Ranking _, Ntile _ -> Stream.empty();
      case LeadOrLag shift ->
          Stream.concat(Stream.of(shift.argument()), shift.fallback().columns());
      case NthValue nth -> Stream.of(nth.argument());
      case FramedAggregate framed -> framed.aggregate().inputs();
    };
  }
}
