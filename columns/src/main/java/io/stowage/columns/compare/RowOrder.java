package io.stowage.columns.compare;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.SortDirection;
import java.util.Arrays;
import java.util.List;

/** A sort order for rows, given as one direction for each key column. */
public record RowOrder(List<SortDirection> directions) {
  public RowOrder {
    directions = List.copyOf(directions);
  }

  /**
   * Returns a comparator for the rows of two batches that start with the key columns. Creating it
   * does no work per row.
   */
  public RowComparator between(Batch left, Batch right) {
    RowComparator[] keys = new RowComparator[directions.size()];
    Arrays.setAll(keys, c -> between(left.column(c), right.column(c), directions.get(c)));
    if (keys.length == 1) {
      return keys[0];
    }
    return (i, j) -> {
      for (RowComparator key : keys) {
        int order = key.compare(i, j);
        if (order != 0) {
          return order;
        }
      }
      return 0;
    };
  }

  /** Compares rows by one key. */
  public static RowComparator between(Vector left, Vector right, SortDirection direction) {
    RowComparator values =
        direction.descending()
            ? ValueComparators.between(right, left).swapped()
            : ValueComparators.between(left, right);
    if (left.nulls() == null && right.nulls() == null) {
      return values;
    }
    int nullSide = direction.nullsFirst() ? -1 : 1;
    return (i, j) -> {
      boolean leftNull = left.isNull(i);
      boolean rightNull = right.isNull(j);
      if (leftNull != rightNull) {
        return leftNull ? nullSide : -nullSide;
      }
      return leftNull ? 0 : values.compare(i, j);
    };
  }
}
