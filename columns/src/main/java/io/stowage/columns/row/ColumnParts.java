package io.stowage.columns.row;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** One column of several ranges of rows, which may come from pages with different layouts. */
record ColumnParts<C>(List<C> columns, List<RowRange> ranges, int rows) {
  /** Handles one range, whose rows begin at {@code at} among those of all parts. */
  interface PartConsumer<C> {
    void accept(C column, RowRange rows, int at);
  }

  static <C> ColumnParts<C> of(C column, RowRange range) {
    return new ColumnParts<>(List.of(column), List.of(range), range.count());
  }

  void forEach(PartConsumer<C> consumer) {
    for (int part = 0, at = 0; part < columns.size(); part++) {
      consumer.accept(columns.get(part), ranges.get(part), at);
      at += ranges.get(part).count();
    }
  }

  <D> ColumnParts<D> map(Function<C, D> component) {
    List<D> mapped = new ArrayList<>(columns.size());
    for (C column : columns) {
      mapped.add(component.apply(column));
    }
    return new ColumnParts<>(mapped, ranges, rows);
  }
}
