package io.stowage.model.plan;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One row for each group of rows with equal keys, NULLs being equal; without keys, exactly one row.
 *
 * @param states present if the input comes from a {@link PartialAggregate}
 */
public record Aggregate(List<Column> keys, List<AggregateCall> calls, Optional<States> states)
    implements LogicalOperator {
  public Aggregate {
    keys = List.copyOf(keys);
    calls = List.copyOf(calls);
  }

  /**
   * Where a partial aggregate's rows carry states. In such a row {@code marker} is true and only
   * the keys and {@code columns}, one for each call, have values. In a row that was passed through
   * as it came, these and the marker are NULL, and so weigh nothing.
   */
  public record States(Column marker, List<Column> columns) {
    public States {
      columns = List.copyOf(columns);
    }
  }

  public static Aggregate of(List<Column> keys, List<AggregateCall> calls) {
    return new Aggregate(keys, calls, Optional.empty());
  }

  /** The distinct columns that are read from rows that carry no state, keys first. */
  public List<Column> inputs() {
    return Stream.concat(keys.stream(), calls.stream().flatMap(AggregateCall::inputs))
        .distinct()
        .toList();
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return Stream.concat(keys.stream(), calls.stream().map(AggregateCall::output)).toList();
  }
}
