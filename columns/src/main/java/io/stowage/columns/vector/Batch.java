package io.stowage.columns.vector;

import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A set of rows, stored as one vector for each column. It may have no columns. Immutable, and safe
 * to share between threads unless it is lent by a {@link VectorArena}.
 *
 * <p>Selecting rows is lazy: a column is gathered when first read, so one that nobody reads costs
 * nothing. Such a batch keeps its source alive: {@link #compact} it before keeping it.
 */
public final class Batch {
  /** The number of rows that producers aim for. Consumers must accept batches of any size. */
  public static final int TARGET_ROWS = 4096;

  /**
   * The most bytes that a batch of several rows should take once its values are expanded: see
   * {@link BatchSplitter}.
   */
  public static final int TARGET_BYTES = 1 << 20;

  private final int rows;
  private final LazyColumn[] columns;

  private final VectorArena arena;

  private Batch(int rows, LazyColumn[] columns, VectorArena arena) {
    this.arena = arena;
    this.rows = rows;
    this.columns = columns;
  }

  public static Batch of(int rows, Vector... vectors) {
    return of(rows, Arrays.asList(vectors));
  }

  public static Batch of(int rows, List<? extends Vector> vectors) {
    LazyColumn[] columns = new LazyColumn[vectors.size()];
    VectorArena arena = VectorArena.HEAP;
    for (int c = 0; c < columns.length; c++) {
      Vector vector = vectors.get(c);
      if (vector.size() != rows) {
        throw new IllegalArgumentException(
            "column %d has %d rows in a batch of %d".formatted(c, vector.size(), rows));
      }
      columns[c] = LazyColumn.of(vector);
      arena = arena.or(vector.arena());
    }
    return new Batch(rows, columns, arena);
  }

  /** For tests and for small inputs only, because boxed values are slow. */
  public static Batch ofRows(List<DataType> types, List<List<Value>> rows) {
    BatchBuilder builder = new BatchBuilder(types, rows.size());
    rows.forEach(builder::append);
    return builder.build();
  }

  /** Columns of one type share a vector, so many of them take no more memory than one. */
  public static Batch allNull(List<DataType> types, int rows) {
    Map<DataType, Vector> shared = new HashMap<>();
    List<Vector> vectors = new ArrayList<>();
    for (DataType type : types) {
      vectors.add(shared.computeIfAbsent(type, _ -> Vector.allNull(type, rows)));
    }
    return of(rows, vectors);
  }

  /** The rows of one or more batches of the same types, in order. */
  public static Batch concat(List<Batch> parts) {
    return concat(parts, VectorArena.HEAP);
  }

  /** As {@link #concat(List)}, into the arrays of an arena. */
  public static Batch concat(List<Batch> parts, VectorArena into) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    List<Vector> columns = new ArrayList<>();
    for (int c = 0; c < parts.getFirst().width(); c++) {
      List<Vector> ofColumn = new ArrayList<>(parts.size());
      for (Batch part : parts) {
        ofColumn.add(part.column(c));
      }
      columns.add(Vector.concat(ofColumn, into));
    }
    int rows = 0;
    for (Batch part : parts) {
      rows = Math.addExact(rows, part.rows);
    }
    return of(rows, columns);
  }

  public int rows() {
    return rows;
  }

  /** Where the arrays of whatever is selected or computed from this batch come from. */
  public VectorArena arena() {
    return arena;
  }

  /** The same rows, with another {@link #arena()} for what is made from them. */
  public Batch drawingFrom(VectorArena other) {
    return new Batch(rows, columns, other);
  }

  /** The number of columns. */
  public int width() {
    return columns.length;
  }

  public Vector column(int position) {
    return columns[position].vector();
  }

  /** Every column, gathered. */
  public List<Vector> columns() {
    return Arrays.stream(columns).map(LazyColumn::vector).toList();
  }

  /** The columns at these positions, still lazy. */
  public Batch project(int... positions) {
    LazyColumn[] projected = new LazyColumn[positions.length];
    for (int c = 0; c < projected.length; c++) {
      projected[c] = columns[positions[c]];
    }
    return new Batch(rows, projected, arena);
  }

  /** Returns this batch's columns followed by the other's, still lazy. */
  public Batch beside(Batch other) {
    if (other.rows != rows) {
      throw new IllegalArgumentException(
          "cannot combine the columns of batches with %d and %d rows".formatted(other.rows, rows));
    }
    LazyColumn[] both = Arrays.copyOf(columns, width() + other.width());
    System.arraycopy(other.columns, 0, both, width(), other.width());
    return new Batch(rows, both, arena.or(other.arena));
  }

  /**
   * Selects the rows in the first {@code count} elements of {@code chosen}, which may be in any
   * order. The caller may reuse the array.
   */
  public Batch select(int[] chosen, int count) {
    return selectOwned(arena.copyOf(chosen, 0, count), count, false);
  }

  /** As {@link #select}, with a row of NULLs for each negative number. */
  public Batch selectOrNull(int[] chosen, int count) {
    return selectOwned(arena.copyOf(chosen, 0, count), count, true);
  }

  /**
   * Selects from this batch's rows followed by those of {@code other}, which should be few. A
   * selection that this batch has not gathered yet is not gathered now either.
   */
  public Batch selectWith(Batch other, int[] chosen) {
    RowSelection selection = new RowSelection(chosen, chosen.length, false, arena);
    Map<RowSelection, RowSelection> composed = new HashMap<>();
    LazyColumn[] selected = new LazyColumn[columns.length];
    for (int c = 0; c < selected.length; c++) {
      selected[c] = columns[c].selectWith(other.column(c), selection, composed);
    }
    return new Batch(chosen.length, selected, arena);
  }

  /** The rows of {@code first}, which should be few, followed by these, as lazy as they were. */
  public Batch after(Batch first) {

    LazyColumn[] both = new LazyColumn[columns.length];
    for (int c = 0; c < both.length; c++) {
      both[c] = PrefixedColumn.of(first.column(c), columns[c], rows, arena);
    }
    return new Batch(first.rows + rows, both, arena);
  }

  /**
   * The rows of its source that a column selects, if it seems to repeat them, as a join does for a
   * row with several matches. Rows with the same number are equal, so the join's runs can be found
   * without reading the column. Columns that were selected together return the same array.
   */
  public int @Nullable [] repeatedSourceRows(int position) {
    return columns[position].repeatedSourceRows(0);
  }

  /** A copy of some rows that lasts. Unlike {@link #compact}, it keeps dictionaries of any size. */
  public Batch copy(int from, int to) {
    int[] range = new int[to - from];
    Arrays.setAll(range, i -> from + i);
    return copy(range, range.length, VectorArena.HEAP);
  }

  /** As {@link #select}, but gathered at once into an arena's arrays. */
  public Batch copy(int[] chosen, int count, VectorArena into) {
    Batch selected = drawingFrom(into).selectOwned(chosen, count, false);
    for (int c = 0; c < columns.length; c++) {
      selected.columns[c] = LazyColumn.of(selected.column(c));
    }
    return selected;
  }

  /** The rows from {@code from} up to {@code to}, still lazy. The first rows are not copied. */
  public Batch slice(int from, int to) {
    Objects.checkFromToIndex(from, to, rows);
    if (to - from == rows) {
      return this;
    }

    LazyColumn[] sliced = new LazyColumn[columns.length];
    for (int c = 0; c < sliced.length; c++) {
      sliced[c] = columns[c].slice(from, to);
    }
    return new Batch(to - from, sliced, arena);
  }

  /**
   * For each of the first {@code count} rows, returns false if it is known to repeat the previous
   * row, for example because a join selected the same source row again. Nothing is gathered and no
   * text is read, so equal rows may be missed.
   */
  public boolean[] mayChange(int count) {
    boolean[] changes = new boolean[count];
    Arrays.fill(changes, 0, Math.min(count, 1), true);
    for (int c = 0; c < columns.length; c++) {
      if (c == 0 || !columns[c].sharesSelectionWith(columns[c - 1])) {
        columns[c].markChanges(changes);
      }
    }
    return changes;
  }

  /** The same rows, gathered into arrays that last and take little more memory than they need. */
  public Batch compact() {
    LazyColumn[] compact = new LazyColumn[columns.length];
    for (int c = 0; c < compact.length; c++) {
      compact[c] = LazyColumn.of(columns[c].lasting().compact());
    }
    return new Batch(rows, compact, VectorArena.HEAP);
  }

  /**
   * As {@link #compact}, but text keeps its entries if the other batch's column has them too, so
   * that the two are concatenated without copying it.
   */
  public Batch compactBeside(Batch other) {
    LazyColumn[] kept = new LazyColumn[columns.length];
    for (int c = 0; c < kept.length; c++) {
      Vector column = columns[c].lasting();
      boolean shares =
          column instanceof TextVector text
              && other.column(c) instanceof TextVector theirs
              && text.entries() == theirs.entries();
      kept[c] = LazyColumn.of(shares ? column : column.compact());
    }
    return new Batch(rows, kept, VectorArena.HEAP);
  }

  /** As {@link #compact}, but text keeps its entries, and so its dictionaries. */
  public Batch lasting() {
    LazyColumn[] lasting = new LazyColumn[columns.length];
    for (int c = 0; c < lasting.length; c++) {
      lasting[c] = LazyColumn.of(columns[c].lasting());
    }
    return new Batch(rows, lasting, VectorArena.HEAP);
  }

  /** The heap that this batch keeps alive, whether or not others share it. */
  public long retainedBytes() {
    long bytes = 32;
    for (LazyColumn column : columns) {
      bytes += column.retainedBytes();
    }
    return bytes;
  }

  /**
   * An upper bound on the size of the rows if every value were stored separately, with no
   * dictionary and no sharing. It is exact if it is above {@link #TARGET_BYTES}; an ordinary batch
   * is sized without reading each row. Nothing is gathered.
   */
  public long expandedBytes() {
    long fixed = (long) rows * fixedBytesPerRow();
    long bound = fixed;
    for (LazyColumn column : columns) {
      bound += column.textBound();
    }
    return bound <= TARGET_BYTES ? bound : fixed + Arrays.stream(textLengths()).sum();
  }

  int fixedBytesPerRow() {
    int bytes = 0;
    for (LazyColumn column : columns) {
      bytes += column.fixedBytesPerRow();
    }
    return bytes;
  }

  /** The text that each row has in all columns together. */
  long[] textLengths() {
    long[] lengths = new long[rows];
    for (LazyColumn column : columns) {
      column.addTextLengths(lengths, 0);
    }
    return lengths;
  }

  /** The size of the rows in the fixed, uncompressed measure that shuffled bytes are counted in. */
  public DataSize measure(List<DataType> types) {
    long bytes = (long) rows * DataSize.ROW_BYTES;
    for (int c = 0; c < columns.length; c++) {
      bytes += columns[c].weight(types.get(c));
    }
    return new DataSize(rows, bytes);
  }

  /** For tests and for small inputs only, because boxed values are slow. */
  public List<Value> row(int row, List<DataType> types) {
    return IntStream.range(0, width()).mapToObj(c -> column(c).value(row, types.get(c))).toList();
  }

  /** For tests and for small inputs only, because boxed values are slow. */
  public List<List<Value>> toRows(List<DataType> types) {
    return IntStream.range(0, rows).mapToObj(row -> row(row, types)).toList();
  }

  private Batch selectOwned(int[] chosen, int count, boolean pads) {
    RowSelector selector = new RowSelector(new RowSelection(chosen, count, pads, arena));
    LazyColumn[] selected = new LazyColumn[columns.length];
    for (int c = 0; c < selected.length; c++) {
      selected[c] = columns[c].select(selector);
    }
    return new Batch(count, selected, arena);
  }
}
