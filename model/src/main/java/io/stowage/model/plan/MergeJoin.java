package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.type.SortDirection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Joins inputs that are both sorted by the first keys of the join, one key for each of {@code
 * directions}; any further keys are hashed, a batch or so at a time. Its rows come in the order of
 * the left input, or for a RIGHT join the right. A FULL join's can come in the order of {@link
 * Join.Key#either}, if it hashes no key.
 */
public record MergeJoin(Join join, List<SortDirection> directions) implements PhysicalJoin {
  public MergeJoin {
    directions = List.copyOf(directions);
  }

  /** The order that one input must have. */
  public List<SortKey> orderOf(JoinSide side) {
    return IntStream.range(0, directions.size())
        .mapToObj(i -> new SortKey(join.keys().get(i).on(side), directions.get(i)))
        .toList();
  }

  /** The order that a FULL join keeps if it is claimed; empty if there is none. */
  public List<SortKey> orderOfEither() {
    List<Column> either = join.eitherKeys();
    return either.size() == directions.size()
        ? IntStream.range(0, either.size())
            .mapToObj(i -> new SortKey(either.get(i), directions.get(i)))
            .toList()
        : List.of();
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return join.output();
  }
}
