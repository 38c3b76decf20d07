package io.stowage.model.layout;

import java.util.List;

/**
 * How a table is partitioned, and how each of its files is sorted. A partition may consist of
 * several such files (runs), so a reader that needs the order must merge them.
 */
public record Layout(TablePartitioning partitioning, List<SortField> order) {
  public Layout {
    order = List.copyOf(order);
  }
}
