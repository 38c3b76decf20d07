package io.stowage.columns.codec;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.RowBitmap;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which rows of a page are NULL, if some are and some are not, and which rows have stored values.
 */
final class NullRows {
  /** Runs are used if they have this many rows on average. */
  private static final int SHORTEST_MEAN_RUN = 24;

  /** At most one row in this many is filled in. */
  private static final int FILLED_SHARE = 10;

  private static final int[] COUNTING = IntStream.range(0, Batch.TARGET_ROWS).toArray();

  /** What the marked rows are. Pages hold positions in this list. */
  private enum Marks {
    /** NULLs, which repeat a neighbour's value so that the others need not move. */
    FILLED_NULLS,
    /** The first rows of runs, of NULLs and of values in turn. Values move a run at a time. */
    CHANGES,
    /** The rows that have values. */
    VALUES;

    static final List<Marks> STORED = List.of(values());
  }

  private final int rows;
  private final Marks marks;
  private final MarkedRows marked;

  /** The marked rows again. Absent if they were read. */
  private final @Nullable RowBitmap bitmap;

  private NullRows(int rows, Marks marks, MarkedRows marked, @Nullable RowBitmap bitmap) {
    this.rows = rows;
    this.marks = marks;
    this.marked = marked;
    this.bitmap = bitmap;
  }

  /** Chooses how to store the NULLs of a bitmap, which it may change. */
  static NullRows of(RowBitmap nulls, boolean mayFill, VectorArena scratch) {
    int rows = nulls.size();
    int count = nulls.count();
    RowBitmap changes = nulls.changes();
    int runs = changes.count();
    if (mayFill && count <= rows / FILLED_SHARE && runs > count / 4) {
      return new NullRows(rows, Marks.FILLED_NULLS, MarkedRows.of(nulls, scratch), nulls);
    }
    if (runs <= Math.min(rows / SHORTEST_MEAN_RUN, rows - count)) {
      return new NullRows(rows, Marks.CHANGES, MarkedRows.of(changes, scratch), changes);
    }
    RowBitmap present = nulls.invert();
    return new NullRows(rows, Marks.VALUES, MarkedRows.of(present, scratch), present);
  }

  static NullRows read(int rows, PageInput in) {
    Marks marks = Marks.STORED.get(in.readByte(Marks.STORED.size() - 1));
    return new NullRows(rows, marks, MarkedRows.read(rows, true, in), null);
  }

  void write(PageOutput out) {
    out.writeByte(Marks.STORED.indexOf(marks));
    if (out.allows(CodingLevel.ENTROPY)) {
      marked.writeAsCodes(out);
    } else {
      marked.write(Objects.requireNonNull(bitmap), out);
    }
  }

  /** The number of NULLs. */
  int count() {
    return areFilled() ? marked.count() : rows - values();
  }

  /** The number of values that are stored. */
  int values() {
    return switch (marks) {
      case FILLED_NULLS -> rows;
      case VALUES -> marked.count();
      case CHANGES -> {
        int count = 0;
        for (int run = 0; run <= marked.count(); run += 2) {
          count += startOf(run + 1) - startOf(run);
        }
        yield count;
      }
    };
  }

  /** Even runs have values. The first may be empty. */
  private int startOf(int run) {
    return run == 0 ? 0 : run > marked.count() ? rows : marked.rows()[run - 1];
  }

  /** The rows of a column that are stored. */
  Vector stored(Vector column, VectorArena scratch) {
    if (marks == Marks.VALUES) {
      return column.gather(marked.rows(), marked.count(), scratch);
    }
    int count = values();
    int[] kept = scratch.ints(count);
    int[] codes = codesOf(column);
    if (marks == Marks.CHANGES) {
      for (int run = 0, next = 0; run <= marked.count(); run += 2) {
        int length = startOf(run + 1) - startOf(run);
        System.arraycopy(codes, startOf(run), kept, next, length);
        next += length;
      }
    } else {
      System.arraycopy(codes, 0, kept, 0, count);
      fillIn(kept, marked.rows(), marked.count());
    }
    return withCodes(column, kept, count, scratch);
  }

  /** A NULL takes the value before it, or the first value if there is none. */
  private static void fillIn(int[] codes, int[] nullRows, int count) {
    int leading = 0;
    while (leading < count && nullRows[leading] == leading) {
      leading++;
    }
    Arrays.fill(codes, 0, leading, codes[leading]);
    for (int i = leading; i < count; i++) {
      codes[nullRows[i]] = codes[nullRows[i] - 1];
    }
  }

  /** Whether the stored values lie in their rows already. */
  boolean areFilled() {
    return marks == Marks.FILLED_NULLS;
  }

  /** Moves the stored values to their rows, and flags the NULLs. */
  Vector spread(Vector stored, VectorArena arena) {
    boolean[] nulls = arena.flags(rows);
    Arrays.fill(nulls, 0, rows, !areFilled());
    int[] at = marked.rows();
    int count = marked.count();
    if (areFilled()) {
      for (int i = 0; i < count; i++) {
        nulls[at[i]] = true;
      }
      return stored.withNulls(nulls);
    }
    int[] codes = codesOf(stored);
    int[] spread = arena.ints(rows);
    Arrays.fill(spread, 0, rows, 0);
    if (marks == Marks.VALUES) {
      for (int i = 0; i < count; i++) {
        int row = at[i];
        spread[row] = codes[i];
        nulls[row] = false;
      }
    } else {
      for (int run = 0, next = 0; run <= count; run += 2) {
        int start = startOf(run);
        int length = startOf(run + 1) - start;
        System.arraycopy(codes, next, spread, start, length);
        Arrays.fill(nulls, start, start + length, false);
        next += length;
      }
    }
    return withCodes(stored, spread, rows, arena).withNulls(nulls);
  }

  /**
   * The codes of a vector of numbers without NULLs. Any other has its row numbers moved instead.
   */
  private static int[] codesOf(Vector vector) {
    LongVector coded = codedPartOf(vector);
    if (coded != null) {
      return Objects.requireNonNull(coded.codes());
    }
    return vector.size() <= COUNTING.length
        ? COUNTING
        : IntStream.range(0, vector.size()).toArray();
  }

  /** Makes a vector of some of the {@link #codesOf} another. */
  private static Vector withCodes(Vector like, int[] codes, int count, VectorArena arena) {
    LongVector coded = codedPartOf(like);
    if (coded == null) {
      return like.gather(codes, count, arena);
    }
    LongVector moved =
        LongVector.coded(codes, coded.base(), coded.step(), coded.maxCode(), null, count, arena);
    return like instanceof NumericVector numbers ? NumericVector.of(moved, numbers.scale()) : moved;
  }

  private static @Nullable LongVector codedPartOf(Vector vector) {
    Vector wholes =
        vector instanceof NumericVector numbers && numbers.isNarrow() ? numbers.unscaled() : vector;
    return wholes instanceof LongVector longs && longs.codes() != null && longs.nulls() == null
        ? longs
        : null;
  }
}
