package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A column of a batch, which is gathered from its source when it is first read. */
final class LazyColumn {
  private static final int SAMPLED_ROWS = 48;

  private final Vector source;
  private final int @Nullable [] rows;
  private final int size;
  private final boolean padded;
  private final VectorArena arena;

  // Racing readers may each gather. That is harmless, since a vector's fields are final.
  private @Nullable Vector gathered;

  private record Weight(DataType type, long bytes) {}

  /** A column that passes through several operators is weighed only once. */
  private @Nullable Weight weight;

  LazyColumn(Vector vector) {
    this(vector, null, vector.size(), false, vector.arena());
    gathered = vector;
  }

  private LazyColumn(
      Vector source, int @Nullable [] rows, int size, boolean padded, VectorArena arena) {
    this.size = size;
    this.arena = arena;
    this.source = source;
    this.rows = rows;
    this.padded = padded;
  }

  Vector vector() {
    Vector vector = gathered;
    if (vector == null) {
      int[] chosen = Objects.requireNonNull(rows);
      vector =
          padded ? source.gatherOrNull(chosen, size, arena) : source.gather(chosen, size, arena);
      gathered = vector;
    }
    return vector;
  }

  /** See {@link Batch#lasting}. */
  Vector lasting() {
    return rows == null || gathered != null
        ? vector().lasting()
        : new LazyColumn(source, rows, size, padded, VectorArena.HEAP).vector();
  }

  /**
   * Some of this column's rows. A selection of a selection still gathers once, from the source.
   *
   * @param composed the selections already composed with {@code chosen}, shared by a batch's
   *     columns
   */
  LazyColumn select(
      int[] chosen,
      int count,
      boolean pads,
      VectorArena into,
      IdentityHashMap<int[], int[]> composed) {
    if (gathered != null || rows == null) {
      return new LazyColumn(vector(), chosen, count, pads, into);
    }
    int[] fromSource =
        composed.computeIfAbsent(
            rows,
            earlier ->
                pads
                    ? compose(earlier, chosen, count, into)
                    : ArrayGathers.gather(earlier, chosen, count, into));
    return new LazyColumn(source, fromSource, count, padded || pads, into);
  }

  /** As {@link #select}, from this column's rows followed by {@code more}. */
  LazyColumn selectWith(Vector more, int[] chosen, IdentityHashMap<int[], int[]> composed) {
    if (gathered != null || rows == null || padded || source.size() > 2 * size) {
      return new LazyColumn(
          Vector.concat(List.of(vector(), more)), chosen, chosen.length, false, arena);
    }
    // The new rows go first, so that the columns share one selection whatever their sources' sizes.
    int[] fromBoth =
        composed.computeIfAbsent(rows, own -> composeAfter(more.size(), own, size, chosen));
    return new LazyColumn(
        Vector.concat(List.of(more, source)), fromBoth, chosen.length, false, arena);
  }

  private static int[] composeAfter(int added, int[] own, int size, int[] chosen) {
    int[] result = new int[chosen.length];
    for (int i = 0; i < result.length; i++) {
      result[i] = chosen[i] < size ? added + own[chosen[i]] : chosen[i] - size;
    }
    return result;
  }

  /** A few rows followed by this column's, which stay lazy unless their source is large. */
  LazyColumn after(Vector first, VectorArena into, IdentityHashMap<int[], int[]> shifted) {
    if (rows == null || padded || source.size() > 2 * size) {
      return new LazyColumn(Vector.concat(List.of(first, vector()), into));
    }
    int[] fromBoth = shifted.computeIfAbsent(rows, own -> shift(own, size, first.size(), into));
    return new LazyColumn(
        Vector.concat(List.of(first, source), into), fromBoth, first.size() + size, false, into);
  }

  private static int[] shift(int[] own, int size, int added, VectorArena into) {
    int[] shifted = into.ints(added + size);
    System.arraycopy(own, 0, shifted, added, size);
    for (int i = added; i < added + size; i++) {
      shifted[i] += added;
    }
    for (int i = 0; i < added; i++) {
      shifted[i] = i;
    }
    return shifted;
  }

  /** See {@link Batch#repeatedSourceRows}. */
  int @Nullable [] repeatedSourceRows() {
    int repeats = 0;
    int sampled = Math.min(size, SAMPLED_ROWS);
    for (int i = 1; rows != null && i < sampled; i++) {
      repeats += rows[size - i] == rows[size - i - 1] ? 1 : 0;
    }
    return 3 * repeats > sampled ? rows : null;
  }

  /** As {@link #select}, for a range of rows. */
  LazyColumn slice(int from, int to, IdentityHashMap<int[], int[]> cut) {
    if (rows == null) {
      return new LazyColumn(slice(source, from, to));
    }
    int[] range = from == 0 ? rows : cut.computeIfAbsent(rows, all -> arena.copyOf(all, from, to));
    LazyColumn sliced = new LazyColumn(source, range, to - from, padded, arena);
    Vector vector = gathered;
    sliced.gathered = vector == null ? null : slice(vector, from, to);
    return sliced;
  }

  private static Vector slice(Vector vector, int from, int to) {
    return from == 0 ? vector.head(to) : vector.slice(from, to);
  }

  boolean sharesSelectionWith(LazyColumn other) {
    return rows != null && other.rows != null && Arrays.equals(rows, 0, size, other.rows, 0, size);
  }

  /** See {@link Batch#mayChange}. */
  void markChanges(boolean[] changes) {
    if (rows != null) {
      ValueChangeMarker.mark(rows, changes);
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

  /** Returns the column's measured size. It is not gathered for that. */
  long weight(DataType type) {
    Weight known = weight;
    if (known == null || !known.type().equals(type)) {
      known = new Weight(type, weigh(type));
      weight = known;
    }
    return known.bytes();
  }

  private long weigh(DataType type) {
    if (rows == null
        || gathered != null
        || (source instanceof NumericVector numbers && !numbers.weighsWidth(type))) {
      return vector().weight(type);
    }
    int[] present = rows;
    int count = size;
    if (padded) {
      present = arena.ints(size);
      count = 0;
      for (int i = 0; i < size; i++) {
        present[count] = rows[i];
        count += ~rows[i] >>> 31;
      }
    }
    long fixed = (long) (count - NullMasks.count(source.nulls(), present, count)) * type.width();
    return source instanceof TextVector text ? fixed + text.totalLength(present, count) : fixed;
  }

  /** What each row takes apart from its text: a value, or the offset of one. */
  int fixedBytesPerRow() {
    return switch (source) {
      case LongVector _, DoubleVector _ -> Long.BYTES;
      case Int128Vector _ -> 2 * Long.BYTES;
      case NumericVector numbers -> (numbers.high() == null ? 1 : 2) * Long.BYTES;
      case TextVector _ -> Integer.BYTES;
    };
  }

  /** An upper bound on the total length of its text, found without gathering it. */
  long textBound() {
    if (source instanceof NumericVector numbers && numbers.mayHaveExceptions()) {
      long[] lengths = new long[size];
      addTextLengths(lengths);
      return Arrays.stream(lengths).sum();
    }
    if (!(source instanceof TextVector text)) {
      return 0;
    }
    return rows == null ? text.lengthBound() : (long) size * text.longestBound();
  }

  /** Adds the length of each row's text or very long NUMERIC to its total, without gathering it. */
  void addTextLengths(long[] totals) {
    if (source instanceof TextVector text) {
      for (int i = 0; i < totals.length; i++) {
        int row = rows == null ? i : rows[i];
        totals[i] += row < 0 || text.isNull(row) ? 0 : text.length(row);
      }
    } else if (source instanceof NumericVector numbers && numbers.mayHaveExceptions()) {
      for (int i = 0; i < totals.length; i++) {
        int row = rows == null ? i : rows[i];
        totals[i] += row < 0 ? 0 : numbers.exceptionBytes(row);
      }
    }
  }

  long retainedBytes() {
    Vector vector = gathered;
    return rows == null
        ? source.retainedBytes()
        : source.retainedBytes()
            + (long) Integer.BYTES * rows.length
            + (vector == null ? 0 : vector.retainedBytes());
  }

  private static int[] compose(int[] earlier, int[] later, int count, VectorArena into) {
    int[] composed = into.ints(count);
    for (int i = 0; i < count; i++) {
      composed[i] = later[i] < 0 ? -1 : earlier[later[i]];
    }
    return composed;
  }
}
