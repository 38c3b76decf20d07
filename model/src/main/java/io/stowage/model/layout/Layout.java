package io.stowage.model.layout;

import java.util.List;

/**
 * How a table is spread, and the order of each of its files. A partition is one or more such sorted
 * runs, and is sorted only once they are merged.
 */
public record Layout(Spread spread, List<SortField> order) {
  public Layout {
    order = List.copyOf(order);
  }
}
