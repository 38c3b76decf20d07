package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Appends window functions that share one PARTITION BY and ORDER BY. It streams: its input must be
 * grouped by {@code keys} and sorted by {@code order} within each group, and keeps its order.
 *
 * @param rankLimit present if every call is ROW_NUMBER, RANK or DENSE_RANK, and a filter above
 *     drops the rows past this limit anyway
 */
public record Window(
    List<Column> keys, List<SortKey> order, List<WindowCall> calls, Optional<RankLimit> rankLimit)
    implements LogicalOperator, PhysicalOperator {
  public Window {
    keys = List.copyOf(keys);
    order = List.copyOf(order);
    calls = List.copyOf(calls);
  }

  /** Only rows whose rank of this kind is at most {@code limit} are wanted. */
  public record RankLimit(WindowCall.Ranking.Kind kind, long limit) {
    /** Whether a single row of each group is wanted, even among peers. */
    public boolean isOneRow() {
      return kind == WindowCall.Ranking.Kind.ROW_NUMBER && limit == 1;
    }
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return Stream.concat(inputs.getFirst().stream(), calls.stream().map(WindowCall::output))
        .toList();
  }
}
