package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A few rows that were held back from one batch, followed by a column of the next. The two are
 * copied together only if they are read, and if ascending rows were selected before, only those.
 */
final class PrefixedColumn extends LazyColumn {
  private final Vector first;
  private final LazyColumn rest;
  private final VectorArena arena;

  private PrefixedColumn(Vector first, LazyColumn rest, VectorArena arena) {
    super(null);
    this.first = first;
    this.rest = rest;
    this.arena = arena;
  }

  static LazyColumn of(Vector first, LazyColumn rest, int restSize, VectorArena arena) {
    if (first.size() == 0) {
      return rest;
    }
    return restSize == 0 ? of(first) : new PrefixedColumn(first, rest, arena);
  }

  @Override
  Vector make() {
    return Vector.concat(List.of(first, rest.vector()), arena);
  }

  @Override
  Vector lasting() {
    return Vector.concat(List.of(first, rest.vector()));
  }

  @Override
  LazyColumn select(RowSelector selector) {
    RowSelection chosen = selector.chosen;
    RowSelector ofRest = made() == null ? selector.beyond(first.size()) : null;
    if (ofRest == null) {
      return new SelectedColumn(vector(), chosen, null);
    }
    int leading = chosen.size - ofRest.chosen.size;
    return leading == 0
        ? rest.select(ofRest)
        : of(
            first.gatherOrNull(chosen.rows, leading, chosen.arena),
            rest.select(ofRest),
            ofRest.chosen.size,
            chosen.arena);
  }

  @Override
  LazyColumn slice(int from, int to) {
    int added = first.size();
    if (made() != null || to <= added) {
      return of(to <= added ? first : vector()).slice(from, to);
    }
    int start = Math.max(from - added, 0);
    return of(
        from == 0 ? first : first.slice(Math.min(from, added), added),
        rest.slice(start, to - added),
        to - added - start,
        arena);
  }

  @Override
  int @Nullable [] repeatedSourceRows(int after) {
    return rest.repeatedSourceRows(after + first.size());
  }

  @Override
  void markChanges(boolean[] changes) {
    int[] sourceRows = repeatedSourceRows(0);
    if (sourceRows != null) {
      ValueChangeMarker.mark(sourceRows, changes);
    } else {
      of(vector()).markChanges(changes);
    }
  }

  @Override
  long weigh(DataType type) {
    return first.weight(type) + rest.weight(type);
  }

  @Override
  int fixedBytesPerRow() {
    return Math.max(of(first).fixedBytesPerRow(), rest.fixedBytesPerRow());
  }

  @Override
  long textBound() {
    return of(first).textBound() + rest.textBound();
  }

  @Override
  void addTextLengths(long[] totals, int at) {
    of(first).addTextLengths(totals, at);
    rest.addTextLengths(totals, at + first.size());
  }

  @Override
  long retainedBytes() {
    Vector both = made();
    return first.retainedBytes() + rest.retainedBytes() + (both == null ? 0 : both.retainedBytes());
  }
}
