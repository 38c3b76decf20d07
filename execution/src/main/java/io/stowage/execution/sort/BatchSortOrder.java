package io.stowage.execution.sort;

import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.RowOrder;
import io.stowage.columns.compare.SortKeyPrefixes;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.KeyChangeDetector;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/** A sort order bound to column positions, with which batches are compared and sorted. */
final class BatchSortOrder {
  private final int[] positions;
  private final RowOrder order;
  private final List<SortKey> keys;

  BatchSortOrder(List<SortKey> keys, List<Column> columns) {
    this.keys = keys;
    this.positions =
        ColumnPositions.positions(keys.stream().map(SortKey::column).toList(), columns);
    this.order = new RowOrder(keys.stream().map(SortKey::direction).toList());
  }

  RowComparator between(Batch left, Batch right) {
    return order.between(left.project(positions), right.project(positions));
  }

  KeyChangeDetector changeDetector() {
    return new KeyChangeDetector(positions);
  }

  long sumOverKeys(long[] ofColumns) {
    return Arrays.stream(positions).mapToLong(position -> ofColumns[position]).sum();
  }

  RadixRowSorter sorter(Batch batch) {
    return new RadixRowSorter(batch.project(positions), order.directions());
  }

  /** The order is kept in {@code scratch} while the result is read. */
  SortedRowIterator sort(Batch batch, VectorArena scratch) {
    RadixRowSorter sorter =
        new RadixRowSorter(batch.project(positions).drawingFrom(scratch), order.directions());
    sorter.sort(0, batch.rows());
    return new SortedRowIterator(batch, sorter.rows(), batch.rows());
  }

  /** See {@link RadixRowSorter#prefixes}. */
  long[] prefixes(Deque<Batch> batches) {
    return RadixRowSorter.prefixes(
        k -> Vector.concat(batches.stream().map(batch -> batch.column(positions[k])).toList()),
        order.directions(),
        batches.stream().mapToInt(Batch::rows).sum());
  }

  /** The rows that come strictly before the only row of {@code bound}. */
  Batch rowsBefore(Batch batch, Batch bound) {
    if (keys.isEmpty()) {
      return batch.slice(0, 0);
    }
    // The first key's prefixes rule out most rows, and then no other column is gathered for them.
    SortKeyPrefixes first = new SortKeyPrefixes(keys.getFirst().direction());
    Vector key = batch.column(positions[0]);
    Vector last = bound.column(positions[0]);
    if (NumericOrder.compareAsLongs(key, last)) {
      key = NumericOrder.withoutCommonScale(key);
      last = NumericOrder.withoutCommonScale(last);
    }
    long[] prefixes = first.of(key);
    long limit = first.of(last)[0];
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
