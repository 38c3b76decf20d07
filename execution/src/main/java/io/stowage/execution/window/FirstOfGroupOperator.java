package io.stowage.execution.window;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.RowOrder;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.KeyChangeDetector;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.TopNPerGroup;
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
  public void allowReuse() {
    input.allowReuse();
  }

  @Override
  public @Nullable Batch next() {
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      Batch own = bestOfRuns(batch, groups.runs(batch));
      Batch best = own;
      if (leader != null
          && (!groups.continues() || compare(leader, best.slice(0, 1)).compare(0, 0) <= 0)) {
        best = best.slice(groups.continues() ? 1 : 0, best.rows()).after(leader);
      }
      leader =
          own.rows() > 1
              ? own.copy(own.rows() - 1, own.rows())
              : best.slice(best.rows() - 1, best.rows()).compact();
      if (best.rows() > 1) {
        return best.slice(0, best.rows() - 1);
      }
    }
    Batch last = leader;
    leader = null;
    return last;
  }

  private Batch bestOfRuns(Batch batch, EqualKeyRuns runs) {
    int[] best = batch.arena().ints(batch.rows());
    int[] marks = runs.marks();
    long[] ranks = ranks(batch);
    int run = -1;
    if (ranks != null) {
      int rowMask = -1 >>> Integer.numberOfLeadingZeros(batch.rows());
      long least = 0;
      for (int row = 0; row < batch.rows(); row++) {
        long lead = ranks[row] - least;
        least += lead & ((lead >> 63) | -marks[row]);
        run += marks[row];
        best[run] = (int) least & rowMask;
      }
      return batch.select(best, run + 1);
    }
    RowComparator rows = compare(batch, batch);
    for (int row = 0; row < batch.rows(); row++) {
      run += marks[row];
      if (marks[row] == 1 || rows.compare(row, best[run]) < 0) {
        best[run] = row;
      }
    }
    return batch.select(best, run + 1);
  }

  /**
   * Packs the codes of each row's sort keys, and then its number, into a long that sorts as the row
   * does. Returns null if a key has no codes or has NULLs, or if they do not fit.
   */
  private long @Nullable [] ranks(Batch batch) {
    int rows = batch.rows();
    long[] ranks = batch.arena().longs(rows);
    for (int row = 0; row < rows; row++) {
      ranks[row] = row;
    }
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(rows);
    for (int k = sortKeys.length - 1; k >= 0; k--) {
      if (!(NumericOrder.withoutCommonScale(batch.column(sortKeys[k])) instanceof LongVector key
          && key.nulls() == null
          && key.codes() != null)) {
        return null;
      }
      int[] codes = key.codes();
      int width = Integer.SIZE - Integer.numberOfLeadingZeros(key.maxCode());
      long flip = order.directions().get(k).descending() ? (1L << width) - 1 : 0;
      for (int row = 0; row < rows; row++) {
        ranks[row] |= (codes[row] ^ flip) << bits;
      }
      bits += width;
    }
    return bits < Long.SIZE ? ranks : null;
  }

  private RowComparator compare(Batch left, Batch right) {
    return order.between(left.project(sortKeys), right.project(sortKeys));
  }
}
