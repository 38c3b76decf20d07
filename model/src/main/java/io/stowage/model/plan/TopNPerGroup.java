package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import java.util.List;

/**
 * Drops rows that cannot be within a window's rank limit, before they are moved or sorted. It takes
 * and returns rows in any order, and may let more rows through than the limit needs.
 *
 * <p>If it claims an order, its input is sorted by the keys and one row of each group is wanted. It
 * then picks that row as the group goes by, and nothing is left to sort.
 */
public record TopNPerGroup(List<Column> keys, List<SortKey> order, Window.RankLimit limit)
    implements PhysicalOperator {
  public TopNPerGroup {
    keys = List.copyOf(keys);
    order = List.copyOf(order);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return inputs.getFirst();
  }
}
