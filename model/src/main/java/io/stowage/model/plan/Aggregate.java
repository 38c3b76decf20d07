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
 * @param dependent in a physical plan, keys that the others determine. They are neither hashed nor
 *     compared, but taken from a group's first row.
 */
public record Aggregate(
    List<Column> keys,
    List<AggregateCall> calls,
    Optional<PartialStates> states,
    List<Column> dependent)
    implements LogicalOperator {
  public Aggregate {
    keys = List.copyOf(keys);
    calls = List.copyOf(calls);
    dependent = List.copyOf(dependent);
  }

  public Aggregate(List<Column> keys, List<AggregateCall> calls, Optional<PartialStates> states) {
    this(keys, calls, states, List.of());
  }

  /**
   * The columns in which a partial aggregate's output carries aggregation states. That output mixes
   * two kinds of rows. In a state row, {@code marker} is true and only the keys and {@code columns}
   * (one for each call) have values. In an input row that was passed through unaggregated, the
   * marker and these columns are NULL, and so add no bytes.
   */
  public record PartialStates(Column marker, List<Column> columns) {
    public PartialStates {
      columns = List.copyOf(columns);
    }
  }

  public static Aggregate of(List<Column> keys, List<AggregateCall> calls) {
    return new Aggregate(keys, calls, Optional.empty());
  }

  /** The keys that are hashed or compared to distinguish groups: all but the dependent ones. */
  public List<Column> distinguishingKeys() {
    return keys.stream().filter(key -> !dependent.contains(key)).toList();
  }

  /** This aggregate, with every key that is not among the given ones marked as dependent. */
  public Aggregate withDistinguishingKeys(List<Column> telling) {
    return new Aggregate(
        keys, calls, states, keys.stream().filter(key -> !telling.contains(key)).toList());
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
