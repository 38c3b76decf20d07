package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A column of a batch, whose vector is made when it is first read. */
abstract sealed class LazyColumn permits SelectedColumn, PrefixedColumn {
  // Racing readers may each make it. That is harmless, since a vector's fields are final.
  private @Nullable Vector made;

  private record Weight(DataType type, long bytes) {}

  /** A column that passes through several operators is weighed only once. */
  private @Nullable Weight weight;

  LazyColumn(@Nullable Vector made) {
    this.made = made;
  }

  static LazyColumn of(Vector vector) {
    return new SelectedColumn(vector, null, vector);
  }

  final Vector vector() {
    Vector vector = made;
    if (vector == null) {
      vector = make();
      made = vector;
    }
    return vector;
  }

  /** The vector, if it has been made. */
  final @Nullable Vector made() {
    return made;
  }

  abstract Vector make();

  /** See {@link Batch#lasting}. */
  abstract Vector lasting();

  /** Some of this column's rows. A selection of a selection still gathers once, from the source. */
  abstract LazyColumn select(RowSelector selector);

  /**
   * As {@link #select}, from this column's rows followed by {@code more}.
   *
   * @param composed the selections already composed with {@code chosen}, shared by a batch's
   *     columns
   */
  LazyColumn selectWith(
      Vector more, RowSelection chosen, Map<RowSelection, RowSelection> composed) {
    return new SelectedColumn(Vector.concat(List.of(vector(), more)), chosen, null);
  }

  /** As {@link #select}, for a range of rows. */
  abstract LazyColumn slice(int from, int to);

  /** See {@link Batch#repeatedSourceRows}, for these rows after so many others. */
  abstract int @Nullable [] repeatedSourceRows(int after);

  boolean sharesSelectionWith(LazyColumn other) {
    return false;
  }

  /** See {@link Batch#mayChange}. */
  abstract void markChanges(boolean[] changes);

  /** Returns the column's measured size. It is not gathered for that. */
  final long weight(DataType type) {
    Weight known = weight;
    if (known == null || !known.type().equals(type)) {
      Vector vector = made;
      known = new Weight(type, vector != null ? vector.weight(type) : weigh(type));
      weight = known;
    }
    return known.bytes();
  }

  abstract long weigh(DataType type);

  /** What each row takes apart from its text: a value, or the offset of one. */
  abstract int fixedBytesPerRow();

  /** An upper bound on the total length of its text, found without gathering it. */
  abstract long textBound();

  /**
   * Adds the length of each row's text or very long NUMERIC to the totals from {@code at} on,
   * without gathering it.
   */
  abstract void addTextLengths(long[] totals, int at);

  abstract long retainedBytes();
}
