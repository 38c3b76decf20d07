package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All rows of a vector, or some that are gathered from it when they are first read. */
final class SelectedColumn extends LazyColumn {
  private final Vector source;

  /** Absent if the column is the source. */
  private final @Nullable RowSelection selection;

  SelectedColumn(Vector source, @Nullable RowSelection selection, @Nullable Vector gathered) {
    super(gathered);
    this.source = source;
    this.selection = selection;
  }

  @Override
  Vector make() {
    return selection == null ? source : selection.gather(source);
  }

  @Override
  Vector lasting() {
    return selection == null || made() != null
        ? vector().lasting()
        : new RowSelection(selection.rows, selection.size, selection.mayPad, VectorArena.HEAP)
            .gather(source);
  }

  @Override
  LazyColumn select(RowSelector selector) {
    return selection == null || made() != null
        ? new SelectedColumn(vector(), selector.chosen, null)
        : new SelectedColumn(source, selector.of(selection), null);
  }

  @Override
  LazyColumn selectWith(
      Vector more, RowSelection chosen, Map<RowSelection, RowSelection> composed) {
    if (selection == null
        || made() != null
        || selection.mayPad
        || source.size() > 2 * selection.size) {
      return super.selectWith(more, chosen, composed);
    }
    // The new rows go first, so that the columns share one selection whatever their sources' sizes.
    return new SelectedColumn(
        Vector.concat(List.of(more, source)),
        composed.computeIfAbsent(selection, own -> composeAfter(more.size(), own, chosen)),
        null);
  }

  private static RowSelection composeAfter(int added, RowSelection own, RowSelection chosen) {
    int[] result = new int[chosen.size];
    for (int i = 0; i < result.length; i++) {
      int row = chosen.rows[i];
      result[i] = row < own.size ? added + own.rows[row] : row - own.size;
    }
    return new RowSelection(result, result.length, false, chosen.arena);
  }

  @Override
  LazyColumn slice(int from, int to) {
    if (selection == null) {
      return of(slice(source, from, to));
    }
    Vector gathered = made();
    return new SelectedColumn(
        source, selection.slice(from, to), gathered == null ? null : slice(gathered, from, to));
  }

  private static Vector slice(Vector vector, int from, int to) {
    return from == 0 ? vector.head(to) : vector.slice(from, to);
  }

  @Override
  int @Nullable [] repeatedSourceRows(int after) {
    return selection != null && selection.seemsToRepeat() ? selection.after(after) : null;
  }

  @Override
  boolean sharesSelectionWith(LazyColumn other) {
    return selection != null
        && other instanceof SelectedColumn column
        && column.selection != null
        && Arrays.equals(
            selection.rows, 0, selection.size, column.selection.rows, 0, selection.size);
  }

  @Override
  void markChanges(boolean[] changes) {
    if (selection != null) {
      ValueChangeMarker.mark(selection.rows, changes);
      return;
    }
    switch (source) {
      case LongVector longs -> ValueChangeMarker.mark(longs, changes);
      case TextVector text when text.codes() != null ->
          ValueChangeMarker.mark(Objects.requireNonNull(text.codes()), changes);
      case NumericVector numbers when numbers.isNarrow() ->
          ValueChangeMarker.mark((LongVector) numbers.unscaled(), changes);
      case TextVector _, DoubleVector _, Int128Vector _, NumericVector _ ->
          Arrays.fill(changes, true);
    }
    ValueChangeMarker.mark(source.nulls(), changes);
  }

  @Override
  long weigh(DataType type) {
    if (selection == null
        || (source instanceof NumericVector numbers && !numbers.weighsWidth(type))) {
      return vector().weight(type);
    }
    RowSelection present = selection.withoutPadding();
    int count = present.size;
    return source instanceof TextVector text
        ? text.weight(present.rows, count, type.width())
        : (long) (count - NullMasks.count(source.nulls(), present.rows, count)) * type.width();
  }

  @Override
  int fixedBytesPerRow() {
    if (source instanceof TextVector) {
      return Integer.BYTES;
    }
    boolean wide =
        source instanceof Int128Vector
            || (source instanceof NumericVector numbers && numbers.high() != null);
    return wide ? 2 * Long.BYTES : Long.BYTES;
  }

  @Override
  long textBound() {
    if (source instanceof NumericVector numbers && numbers.mayHaveExceptions()) {
      long[] lengths = new long[size()];
      addTextLengths(lengths, 0);
      return Arrays.stream(lengths).sum();
    }
    if (!(source instanceof TextVector text)) {
      return 0;
    }
    return selection == null ? text.lengthBound() : (long) selection.size * text.longestBound();
  }

  @Override
  void addTextLengths(long[] totals, int at) {
    int[] rows = selection == null ? null : selection.rows;
    int size = size();
    if (source instanceof TextVector text) {
      for (int i = 0; i < size; i++) {
        int row = rows == null ? i : rows[i];
        totals[at + i] += row < 0 || text.isNull(row) ? 0 : text.length(row);
      }
    } else if (source instanceof NumericVector numbers && numbers.mayHaveExceptions()) {
      for (int i = 0; i < size; i++) {
        int row = rows == null ? i : rows[i];
        totals[at + i] += row < 0 ? 0 : numbers.exceptionBytes(row);
      }
    }
  }

  private int size() {
    return selection == null ? source.size() : selection.size;
  }

  @Override
  long retainedBytes() {
    Vector gathered = made();
    return selection == null
        ? source.retainedBytes()
        : source.retainedBytes()
            + (long) Integer.BYTES * selection.rows.length
            + (gathered == null ? 0 : gathered.retainedBytes());
  }
}
