package io.stowage.execution.window;

import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Values;
import java.util.function.IntToLongFunction;

/**
 * The ranking functions, which depend only on a row's position in its partition. ROW_NUMBER, RANK
 * and DENSE_RANK neither read ahead nor keep any rows.
 */
final class RankingFunction implements WindowFunction {
  private final WindowCall.Ranking.Kind kind;
  private final WindowCarry carry;
  private long denseRank;

  RankingFunction(WindowCall.Ranking.Kind kind, WindowCarry carry) {
    this.carry = carry;
    this.kind = kind;
  }

  @Override
  public Values evaluate(CurrentWindowPage page) {
    return Values.of(
        switch (kind) {
          case ROW_NUMBER ->
              placesOf(SelectionVectors.all(page.rows()), i -> page.start() + i, page);
          case RANK -> placesOf(page.peers().starts(), page.peers()::startOf, page);
          case DENSE_RANK -> denseRanks(page);
          case PERCENT_RANK -> percentRanks(page);
          case CUME_DIST -> cumulativeShares(page);
        });
  }

  /** NTILE: the first tiles take one row more than the others. */
  static Vector tiles(CurrentWindowPage page, long tiles, WindowCarry carry) {
    long[] values = page.arena().longs(page.rows());
    for (int i = 0; i < page.rows(); ) {
      long position = page.start() + i - carry.startOf(page, i);
      long small = carry.partitionRows(page, i) / tiles;
      long larger = carry.partitionRows(page, i) % tiles;
      boolean inLarger = position < larger * (small + 1);
      long tile = 1 + (inLarger ? position / (small + 1) : (position - larger) / small);
      long left = tile * small + Math.min(tile, larger) - position;
      for (int end = (int) Math.min(page.rows(), i + left); i < end; i++) {
        values[i] = tile;
      }
    }
    return LongVector.bounded(values, 1, tiles, null, page.rows(), page.arena());
  }

  /** The place from 1 that a row has in the partition, given as a position and as a number. */
  private Vector placesOf(int[] positions, IntToLongFunction numbers, CurrentWindowPage page) {
    int rows = page.rows();
    int[] starts = page.partitions().starts();
    if (starts[0] == -WindowGroupBoundaries.FAR || carry.continuesIn(page)) {
      return LongVector.generate(rows, i -> numbers.applyAsLong(i) - carry.startOf(page, i) + 1);
    }
    int[] codes = page.arena().ints(rows);
    for (int i = 0; i < rows; i++) {
      codes[i] = positions[i] - starts[i];
    }
    return LongVector.coded(codes, 1, 1, rows - 1 - starts[0], null, rows, page.arena());
  }

  private Vector denseRanks(CurrentWindowPage page) {
    int rows = page.rows();
    int[] partitions = page.partitions().marks();
    int[] peers = page.peers().marks();
    long[] values = page.arena().longs(rows);
    int first = page.start() == 0 ? 1 : 0;
    long rank = first == 0 ? denseRank : carry.before().peerGroups() + 1;
    long most = rank + rows;
    values[0] = rank;
    for (int i = first; i < rows; i++) {
      rank = (rank & (partitions[i] - 1L)) + peers[i];
      values[i] = rank;
    }
    denseRank = rank;
    return LongVector.bounded(values, 1, most, null, rows, page.arena());
  }

  private Vector percentRanks(CurrentWindowPage page) {
    return DoubleVector.generate(
        page.rows(),
        i ->
            (double) (page.peers().startOf(i) - carry.startOf(page, i))
                / (double) Math.max(carry.partitionRows(page, i) - 1, 1));
  }

  private Vector cumulativeShares(CurrentWindowPage page) {
    return DoubleVector.generate(
        page.rows(),
        i ->
            (double)
                    (page.peers().endOf(i, WindowGroupBoundaries.ALL_THE_WAY)
                        - carry.startOf(page, i))
                / (double) carry.partitionRows(page, i));
  }
}
