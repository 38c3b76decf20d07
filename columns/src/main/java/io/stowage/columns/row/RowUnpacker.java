package io.stowage.columns.row;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private long[] joined = new long[0];
  private int rows;
  private long bytes;

  public RowUnpacker(List<DataType> types) {
    this.types = List.copyOf(types);
    this.dictionaries = new TextDictionaryMerger[types.size()];
  }

  /** Adds rows to the next batch. The page must stay open until that has been taken. */
  public void add(RowPage page, int from, int to) {
    if (from != to) {
      ranges.add(page.range().slice(from, to));
      rows += to - from;
    }
  }

  /**
   * Adds rows from {@code from} on, but none from {@code to} on, and only until the next batch is
   * full. Returns where it stopped, which is after at least one row if there is any.
   */
  public int fill(RowPage page, int from, int to) {
    int end = Math.min(to, from + Math.max(1, Batch.TARGET_ROWS - rows));
    RowRange all = page.range();
    while (end - from > 1 && bytes + all.expandedBytes(from, end) > 2 * Batch.TARGET_BYTES) {
      end = (from + end) >>> 1;
    }
    bytes += all.expandedBytes(from, end);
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
    joinEqualLayouts();
    Vector[] vectors = new Vector[types.size()];
    Arrays.setAll(vectors, c -> column(c, arena));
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
   * Copies neighbouring ranges of one layout together. A bucket has only a few rows in each page,
   * and their cache misses and set-up are then paid once, instead of once for each column.
   */
  private void joinEqualLayouts() {
    int kept = 0;
    int used = 0;
    for (int from = 0, to = 0; from < ranges.size(); from = to) {
      RowRange first = ranges.get(from);
      int count = 0;
      for (; to < ranges.size() && ranges.get(to).sharesLayoutWith(first); to++) {
        count += ranges.get(to).count();
      }
      if (to - from == 1 || HeapColumn.isAmong(first.columns())) {
        for (int range = from; range < to; range++) {
          ranges.set(kept++, ranges.get(range));
        }
        continue;
      }
      int width = first.width();
      int firstRow = Math.ceilDiv(used, width);
      if ((firstRow + count) * width > joined.length) {
        // Earlier ranges keep the old array.
        joined = new long[Math.max(firstRow + count, rows) * width];
      }
      used = firstRow * width;
      for (int range = from; range < to; range++) {
        RowRange part = ranges.get(range);
        System.arraycopy(part.words(), part.offset(), joined, used, part.count() * width);
        used += part.count() * width;
      }
      ranges.set(kept++, new RowRange(joined, width, first.columns(), firstRow, count));
    }
    ranges.subList(kept, ranges.size()).clear();
  }

  /** Unpacks each stretch of ranges in which the column has one form. Usually there is one. */
  private Vector column(int position, VectorArena arena) {
    List<Vector> stretches = new ArrayList<>(1);
    for (int from = 0, to = 0; from < ranges.size(); from = to) {
      List<PackedColumn> alike = new ArrayList<>();
      Class<?> form = ranges.get(from).columns()[position].getClass();
      int count = 0;
      for (; to < ranges.size() && form.isInstance(ranges.get(to).columns()[position]); to++) {
        alike.add(ranges.get(to).columns()[position]);
        count += ranges.get(to).count();
      }
      stretches.add(
          stretch(
              position,
              new ColumnParts<>(alike, ranges.subList(from, to), count),
              count == rows ? arena : VectorArena.HEAP));
    }
    return Vector.concat(stretches);
  }

  private Vector stretch(int position, ColumnParts<PackedColumn> parts, VectorArena arena) {
    return switch (parts.columns().getFirst()) {
      case PackedWholes _ -> PackedWholes.unpack(parts.map(PackedWholes.class::cast), arena);
      case PackedDoubles _ -> PackedDoubles.unpack(parts.map(PackedDoubles.class::cast), arena);
      case PackedNumerics _ -> PackedNumerics.unpack(parts.map(PackedNumerics.class::cast), arena);
      case CodedText _ ->
          CodedText.unpack(parts.map(CodedText.class::cast), dictionary(position), arena);
      case InlineText _ -> InlineText.unpack(parts.map(InlineText.class::cast));
      case HeapColumn _ -> HeapColumn.unpack(parts.map(HeapColumn.class::cast));
    };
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
