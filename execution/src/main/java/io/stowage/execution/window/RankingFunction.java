package io.stowage.execution.window;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Values;

/**
 * The ranking functions, which depend only on a row's position in its partition. ROW_NUMBER, RANK
 * and DENSE_RANK neither read ahead nor keep any rows.
 */
final class RankingFunction implements WindowFunction {
  private final WindowCall.Ranking.Kind kind;
  private long denseRank;

  RankingFunction(WindowCall.Ranking.Kind kind) {
    this.kind = kind;
  }

  @Override
  public Values evaluate(CurrentWindowPage page) {
    return Values.of(
        switch (kind) {
          case ROW_NUMBER -> rowNumbers(page);
          case RANK -> ranks(page);
          case DENSE_RANK -> denseRanks(page);
          case PERCENT_RANK -> percentRanks(page);
          case CUME_DIST -> cumulativeShares(page);
        });
  }

  /** NTILE: the first tiles take one row more than the others. */
  static Vector tiles(CurrentWindowPage page, long tiles) {
    long[] starts = page.partitions().starts();
    long[] ends = page.partitions().ends(WindowGroupBoundaries.ALL_THE_WAY);
    long[] values = page.arena().longs(page.rows());
    for (int i = 0; i < page.rows(); ) {
      long position = page.start() + i - starts[i];
      long small = (ends[i] - starts[i]) / tiles;
      long larger = (ends[i] - starts[i]) % tiles;
      boolean inLarger = position < larger * (small + 1);
      long tile = 1 + (inLarger ? position / (small + 1) : (position - larger) / small);
      long left = tile * small + Math.min(tile, larger) - position;
      for (long end = Math.min(page.rows(), i + left); i < end; i++) {
        values[i] = tile;
      }
    }
    return positions(values, page);
  }

  private static Vector rowNumbers(CurrentWindowPage page) {
    long[] starts = page.partitions().starts();
    long[] values = page.arena().longs(page.rows());
    long first = page.start() + 1;
    for (int i = 0; i < page.rows(); i++) {
      values[i] = first + i - starts[i];
    }
    return positions(values, page);
  }

  private static Vector ranks(CurrentWindowPage page) {
    long[] starts = page.partitions().starts();
    long[] peers = page.peers().starts();
    long[] values = page.arena().longs(page.rows());
    for (int i = 0; i < page.rows(); i++) {
      values[i] = peers[i] - starts[i] + 1;
    }
    return positions(values, page);
  }

  private Vector denseRanks(CurrentWindowPage page) {
    long[] starts = page.partitions().starts();
    long[] peers = page.peers().starts();
    long[] values = page.arena().longs(page.rows());
    for (int i = 0; i < page.rows(); i++) {
      long row = page.start() + i;
      denseRank = (starts[i] == row ? 0 : denseRank) + (peers[i] == row ? 1 : 0);
      values[i] = denseRank;
    }
    return positions(values, page);
  }

  private static Vector percentRanks(CurrentWindowPage page) {
    long[] starts = page.partitions().starts();
    long[] ends = page.partitions().ends(WindowGroupBoundaries.ALL_THE_WAY);
    long[] peers = page.peers().starts();
    double[] values = new double[page.rows()];
    for (int i = 0; i < page.rows(); i++) {
      values[i] = (double) (peers[i] - starts[i]) / (double) Math.max(ends[i] - starts[i] - 1, 1);
    }
    return DoubleVector.of(values);
  }

  private static Vector cumulativeShares(CurrentWindowPage page) {
    long[] starts = page.partitions().starts();
    long[] ends = page.partitions().ends(WindowGroupBoundaries.ALL_THE_WAY);
    long[] peerEnds = page.peers().ends(WindowGroupBoundaries.ALL_THE_WAY);
    double[] values = new double[page.rows()];
    for (int i = 0; i < page.rows(); i++) {
      values[i] = (double) (peerEnds[i] - starts[i]) / (double) (ends[i] - starts[i]);
    }
    return DoubleVector.of(values);
  }

  /** Numbers from 1, none of which exceeds its row's position in its partition. */
  private static Vector positions(long[] values, CurrentWindowPage page) {
    return LongVector.bounded(
        values, 1, page.end() - page.partitions().starts()[0], null, page.rows(), page.arena());
  }
}
