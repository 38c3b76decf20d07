package io.stowage.execution.sort;

import io.stowage.columns.compare.KeyPrefixes;
import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.RowOrder;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Columns;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import java.util.List;

/** A sort order bound to column positions, with which batches are compared and sorted. */
final class Ordering {
  private final int[] positions;
  private final RowOrder order;
  private final List<SortKey> keys;

  Ordering(List<SortKey> keys, List<Column> columns) {
    this.keys = keys;
    this.positions = Columns.positions(keys.stream().map(SortKey::column).toList(), columns);
    this.order = new RowOrder(keys.stream().map(SortKey::direction).toList());
  }

  RowComparator between(Batch left, Batch right) {
    return order.between(left.project(positions), right.project(positions));
  }

  RowSorter sorter(Batch batch) {
    return new RowSorter(batch.project(positions), order.directions());
  }

  Permuted sort(Batch batch) {
    RowSorter sorter = sorter(batch);
    sorter.sort(0, batch.rows());
    return new Permuted(batch, sorter.rows());
  }

  /** The rows that come strictly before the only row of {@code bound}. */
  Batch rowsBefore(Batch batch, Batch bound) {
    if (keys.isEmpty()) {
      return batch.slice(0, 0);
    }
    // The first key's prefixes rule out most rows, and then no other column is gathered for them.
    KeyPrefixes first =
        new KeyPrefixes(keys.getFirst().column().type(), keys.getFirst().direction());
    long[] prefixes = first.of(batch.column(positions[0]));
    long limit = first.of(bound.column(positions[0]))[0];
    int[] rows = new int[prefixes.length];
    int count = 0;
    for (int row = 0; row < prefixes.length; row++) {
      rows[count] = row;
      count += prefixes[row] <= limit ? 1 : 0;
    }
    Batch likely = batch.select(rows, count);
    RowComparator exact = between(likely, bound);
    count = 0;
    for (int row = 0; row < likely.rows(); row++) {
      rows[count] = row;
      count += exact.compare(row, 0) < 0 ? 1 : 0;
    }
    return likely.select(rows, count);
  }
}
