package io.stowage.columns.row;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns ranges of packed rows into batches. The ranges of one batch may come from any pages, as
 * those of one bucket do. Not thread-safe.
 */
public final class RowUnpacker {
  /** A merged dictionary is begun again beyond this many entries and sources. */
  private static final int LARGEST_MERGE = 2048;

  private final List<DataType> types;
  private final @Nullable TextDictionaryMerger[] dictionaries;
  private final List<RowRange> ranges = new ArrayList<>();

  /** For each range, the first of its rows that were added, and their end. */
  private int[] bounds = new int[16];

  /** Keeps the compiler from removing the loads of {@link RowRange#touch}. */
  @SuppressWarnings("unused")
  private long touched;

  private int rows;
  private long bytes;

  public RowUnpacker(List<DataType> types) {
    this.types = List.copyOf(types);
    this.dictionaries = new TextDictionaryMerger[types.size()];
  }

  /** Adds rows to the next batch. The page must stay open until that has been taken. */
  public void add(RowPage page, int from, int to) {
    if (from != to) {
      int at = 2 * ranges.size();
      bounds = at < bounds.length ? bounds : Arrays.copyOf(bounds, 2 * at);
      bounds[at] = Objects.checkFromToIndex(from, to, page.rows());
      bounds[at + 1] = to;
      ranges.add(page.range());
      rows += to - from;
    }
  }

  /**
   * Adds rows from {@code from} on, but none from {@code to} on, and only until the next batch is
   * full. Returns where it stopped, which is after at least one row if there is any.
   */
  public int fill(RowPage page, int from, int to) {
    int end = Math.min(to, from + Math.max(1, Batch.TARGET_ROWS - rows));

    while (end - from > 1 && bytes + page.expandedBytes(from, end) > 2 * Batch.TARGET_BYTES) {
      end = (from + end) >>> 1;
    }
    bytes += page.expandedBytes(from, end);
    add(page, from, end);
    return end;
  }

  /** Whether {@link #fill} has collected a whole batch. */
  public boolean isFull() {
    return rows >= Batch.TARGET_ROWS || bytes >= Batch.TARGET_BYTES;
  }

  /** The rows that the next batch has so far. */
  public int rows() {
    return rows;
  }

  /** The rows that were added, in that order. The batch outlasts their pages. */
  public Batch take(VectorArena arena) {
    if (rows == 0) {
      return Batch.allNull(types, 0);
    }
    VectorArena scratch = VectorArena.reusing();
    ColumnParts<PackedColumn[]> layouts = transpose(scratch);
    Vector[] vectors = new Vector[types.size()];
    Arrays.setAll(vectors, c -> column(c, partsOf(c, layouts), arena));
    scratch.recycle();
    Batch batch = Batch.of(rows, vectors);
    ranges.clear();
    bytes = 0;
    rows = 0;
    return batch;
  }

  /** Adds these rows, and takes a batch with arrays of its own. */
  public Batch unpack(RowPage page, int from, int to) {
    add(page, from, to);
    return take(VectorArena.HEAP);
  }

  /**
   * Copies the rows together, word by word, and joins neighbouring ranges of one layout. A bucket
   * has only a few rows in each page, so all are touched first, and their cache misses overlap.
   */
  private ColumnParts<PackedColumn[]> transpose(VectorArena scratch) {
    int width = 0;
    for (int r = 0; r < ranges.size(); r++) {
      width = Math.max(width, ranges.get(r).width());
      touched += ranges.get(r).touch(bounds[2 * r], bounds[2 * r + 1]);
    }
    long[][] words = new long[width][];
    Arrays.setAll(words, _ -> scratch.longs(rows));
    List<PackedColumn[]> layouts = new ArrayList<>();
    int[] starts = new int[ranges.size() + 1];
    for (int r = 0, at = 0; r < ranges.size(); r++) {
      RowRange range = ranges.get(r);
      int from = bounds[2 * r];
      int to = bounds[2 * r + 1];
      range.transpose(from, to, words, at);
      at += to - from;
      if (r == 0 || !range.hasLayout(layouts.getLast())) {
        layouts.add(range.columnsOf(from, to));
      }
      starts[layouts.size()] = at;
    }
    return new ColumnParts<>(layouts, words, starts);
  }

  private static ColumnParts<PackedColumn> partsOf(
      int position, ColumnParts<PackedColumn[]> layouts) {
    List<PackedColumn> parts = new ArrayList<>(layouts.columns().size());
    for (PackedColumn[] layout : layouts.columns()) {
      parts.add(layout[position]);
    }
    return new ColumnParts<>(parts, layouts.words(), layouts.starts());
  }

  /** Unpacks each stretch of ranges in which the column has one form. Usually there is one. */
  private Vector column(int position, ColumnParts<PackedColumn> parts, VectorArena arena) {
    List<PackedColumn> columns = parts.columns();
    List<Vector> stretches = new ArrayList<>(1);
    for (int from = 0, to = 0; from < columns.size(); from = to) {
      while (to < columns.size() && columns.get(to).getClass() == columns.get(from).getClass()) {
        to++;
      }
      stretches.add(
          PackedColumn.unpack(
              parts.slice(from, to),
              () -> dictionary(position),
              to - from == columns.size() ? arena : VectorArena.HEAP));
    }
    return Vector.concat(stretches);
  }

  private TextDictionaryMerger dictionary(int position) {
    TextDictionaryMerger merger = dictionaries[position];
    if (merger == null || merger.entries() + merger.sources() > LARGEST_MERGE) {
      merger = new TextDictionaryMerger();
      dictionaries[position] = merger;
    }
    return merger;
  }
}
