package io.stowage.columns.row;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * One column of several ranges of rows, which may come from pages with different layouts.
 *
 * @param words the rows of all parts, as {@code words[word][row]}
 * @param starts each part's first row, and then the end of the last
 */
@SuppressWarnings("ArrayRecordComponent")
record ColumnParts<C>(List<C> columns, long[][] words, int[] starts) {
  interface PartConsumer<C> {
    void accept(C column, int from, int to);
  }

  static <C> ColumnParts<C> of(C column, long[][] words, int rows) {
    return new ColumnParts<>(List.of(column), words, new int[] {0, rows});
  }

  int rows() {
    return starts[columns.size()];
  }

  void forEach(PartConsumer<C> consumer) {
    for (int part = 0; part < columns.size(); part++) {
      consumer.accept(columns.get(part), starts[part], starts[part + 1]);
    }
  }

  /** The same parts, all of which must have this form. */
  @SuppressWarnings("unchecked")
  <D extends C> ColumnParts<D> as(Class<D> form) {
    var _ = form.cast(columns.getFirst());
    return (ColumnParts<D>) this;
  }

  <D> ColumnParts<D> map(Function<C, D> component) {
    List<D> mapped = new ArrayList<>(columns.size());
    for (C column : columns) {
      mapped.add(component.apply(column));
    }
    return new ColumnParts<>(mapped, words, starts);
  }

  /** The parts from {@code from} up to {@code to}, whose rows are counted from zero again. */
  ColumnParts<C> slice(int from, int to) {
    if (from == 0) {
      return to == columns.size() ? this : new ColumnParts<>(columns.subList(0, to), words, starts);
    }
    long[][] copied = new long[words.length][];
    Arrays.setAll(copied, word -> Arrays.copyOfRange(words[word], starts[from], starts[to]));
    return new ColumnParts<>(
        columns.subList(from, to),
        copied,
        Arrays.stream(starts, from, to + 1).map(start -> start - starts[from]).toArray());
  }
}
