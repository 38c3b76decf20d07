package io.stowage.model.plan;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Replaces some rows of a task that agree in their keys by one, so that a join above pairs it once.
 * This is right only below an aggregate that cannot tell the difference. It returns the columns of
 * its input, in the order of each group's first row, and may leave any rows as they are.
 *
 * <p>No exchange above it carries more bytes for it: the row has none but values of its group, and
 * a count only in place of at least as many other rows as the count has bytes.
 *
 * @param keys the columns that are read above, other than by these calls
 * @param extremes the calls, such as MIN, that combine each other column into itself
 * @param repeats a BIGINT for how many further rows a row stands, NULL for none. It is absent if
 *     the aggregate ignores duplicates, and there are no extremes if it is present.
 */
public record Fold(List<Column> keys, List<AggregateCall> extremes, Optional<Column> repeats)
    implements PhysicalOperator {
  public static final int FEWEST_REPEATS = Long.BYTES;

  public Fold {
    keys = List.copyOf(keys);
    extremes = List.copyOf(extremes);
  }

  /** Whether these are just the columns that it folds. */
  public boolean fits(List<Column> input) {
    Set<Column> own = new HashSet<>(keys);
    extremes.forEach(call -> own.add(call.output()));
    repeats.ifPresent(own::add);
    return own.equals(Set.copyOf(input));
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return inputs.getFirst();
  }
}
