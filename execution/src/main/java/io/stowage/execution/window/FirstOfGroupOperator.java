package io.stowage.execution.window;

import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.RowOrder;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.KeyChangeDetector;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.TopNPerGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Picks the row that comes first in an order from each run of equal keys, in one pass. */
public final class FirstOfGroupOperator extends SingleInputOperator {
  private final KeyChangeDetector groups;
  private final int[] sortKeys;
  private final RowOrder order;

  /** The best row so far of the group that the last batch ended in. */
  private @Nullable Batch leader;

  public FirstOfGroupOperator(TopNPerGroup plan, BatchOperator input) {
    super(new CoalesceBatchesOperator(input));
    groups = new KeyChangeDetector(input.positionsOf(plan.keys()));
    sortKeys = input.positionsOf(plan.order().stream().map(SortKey::column).toList());
    order = new RowOrder(plan.order().stream().map(SortKey::direction).toList());
  }

  @Override
  public @Nullable Batch next() {
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      boolean[] changes = groups.changes(batch);
      Batch best = bestOfRuns(batch, changes);
      if (leader != null && (changes[0] || compare(leader, best).compare(0, 0) <= 0)) {
        best = Batch.concat(List.of(leader, best.slice(changes[0] ? 0 : 1, best.rows())));
      }
      leader = best.slice(best.rows() - 1, best.rows()).compact();
      if (best.rows() > 1) {
        return best.slice(0, best.rows() - 1);
      }
    }
    Batch last = leader;
    leader = null;
    return last;
  }

  private Batch bestOfRuns(Batch batch, boolean[] changes) {
    RowComparator rows = compare(batch, batch);
    int[] best = new int[batch.rows()];
    int run = 0;
    for (int row = 1; row < best.length; row++) {
      if (changes[row]) {
        best[++run] = row;
      } else if (rows.compare(row, best[run]) < 0) {
        best[run] = row;
      }
    }
    return batch.select(best, run + 1);
  }

  private RowComparator compare(Batch left, Batch right) {
    return order.between(left.project(sortKeys), right.project(sortKeys));
  }
}
