package io.stowage.execution.window;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.RowOrder;
import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.ArrayGathers;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.aggregate.RowRanges;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.KeyChangeDetector;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.TopNPerGroup;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Picks the row that comes first in an order from each run of equal keys, in one pass. */
public final class FirstOfGroupOperator extends SingleInputOperator {
  private final KeyChangeDetector groups;
  private final int[] sortKeys;
  private final RowOrder order;
  private final VectorArena scratch = VectorArena.reusing();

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
    int[] best = bestByCodes(batch, runs);
    if (best == null) {
      best = scratch.ints(runs.count());
      int[] marks = runs.marks();
      RowComparator rows = compare(batch, batch);
      for (int row = 0, run = -1; row < batch.rows(); row++) {
        run += marks[row];
        if (marks[row] == 1 || rows.compare(row, best[run]) < 0) {
          best[run] = row;
        }
      }
    }
    Batch selected = batch.select(best, runs.count());
    scratch.recycle();
    return selected;
  }

  /**
   * Packs the codes of each row's sort keys, and then its place in its run, into a rank that is
   * greatest for the best row. Returns null if a key has no codes or has NULLs, or if they do not
   * fit.
   */
  private int @Nullable [] bestByCodes(Batch batch, EqualKeyRuns runs) {
    RowRanges ranges = RowRanges.of(runs, scratch);
    int placeBits = bitsOf(ranges.longest() - 1);
    int bits = placeBits;
    LongVector[] keys = new LongVector[sortKeys.length];
    for (int k = 0; k < keys.length; k++) {
      if (!(NumericOrder.withoutCommonScale(batch.column(sortKeys[k])) instanceof LongVector key
          && key.nulls() == null
          && key.codes() != null)) {
        return null;
      }
      keys[k] = key;
      bits += bitsOf(key.maxCode());
    }
    if (bits >= Long.SIZE - 1) {
      return null;
    }
    int rows = batch.rows();
    int[] starts = runs.starts();
    int lastPlace = (1 << placeBits) - 1;
    int[] startOfRow = ArrayGathers.gather(starts, runs.runOfRow(), rows, scratch);
    int[] counting = SelectionVectors.all(rows);
    long[] ranks = scratch.longs(rows);
    for (int row = 0; row < rows; row++) {
      ranks[row] = (long) ~(counting[row] - startOfRow[row]) & lastPlace;
    }
    for (int k = keys.length - 1, shift = placeBits; k >= 0; k--) {
      int width = bitsOf(keys[k].maxCode());
      long flip = order.directions().get(k).descending() ? 0 : (1L << width) - 1;
      pack(Objects.requireNonNull(keys[k].codes()), flip, shift, rows, ranks);
      shift += width;
    }
    int[] best =
        bits < Integer.SIZE
            ? ranges.greatest(IntArrays.lowHalves(ranks, rows, scratch), rows)
            : IntArrays.lowHalves(ranges.greatest(ranks, rows), runs.count(), scratch);
    for (int run = 0, count = runs.count(); run < count; run++) {
      best[run] = starts[run] + (~best[run] & lastPlace);
    }
    return best;
  }

  private static void pack(int[] codes, long flip, int shift, int rows, long[] ranks) {
    for (int row = 0; row < rows; row++) {
      ranks[row] |= (codes[row] ^ flip) << shift;
    }
  }

  private static int bitsOf(int number) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(number);
  }

  private RowComparator compare(Batch left, Batch right) {
    return order.between(left.project(sortKeys), right.project(sortKeys));
  }
}
