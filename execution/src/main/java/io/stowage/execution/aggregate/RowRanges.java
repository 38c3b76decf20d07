package io.stowage.execution.aggregate;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.CodeRange;
import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Ranges of one batch's rows, each of which is aggregated: the groups of sorted input, or window
 * frames. No loop over them ends with a range, which the processor could not predict.
 */
public final class RowRanges {
  /** The greatest value of a sliding range takes a pass for each of its rows, up to this many. */
  private static final int LONGEST_SCANNED = 24;

  /** The rank of a row that does not count, and the greatest rank of an empty range. */
  static final int ABSENT = -1;

  /** What is known of the ranges beside their bounds. */
  public sealed interface Shape {
    /** Nothing. */
    record Any() implements Shape {}

    /** Each range is one of these runs. */
    record Runs(EqualKeyRuns runs) implements Shape {}

    /** Each range starts where its run does. The marks are 1 at each run's first row. */
    @SuppressWarnings("ArrayRecordComponent")
    record Running(int[] marks) implements Shape {}

    /** Range {@code i} lies within the {@code width} rows from {@code first + i} on. */
    record Sliding(int first, int width) implements Shape {}
  }

  final int size;
  final VectorArena arena;
  private final int[] from;
  private final int[] to;
  private final Shape shape;
  private int @Nullable [] lengths;
  private int longest = -1;

  /** The ranges from {@code from[i]} up to {@code to[i]}. Results are in the arena's arrays. */
  public RowRanges(int[] from, int[] to, int size, Shape shape, VectorArena arena) {
    this.from = from;
    this.to = to;
    this.size = size;
    this.shape = shape;
    this.arena = arena;
  }

  public static RowRanges of(EqualKeyRuns runs, VectorArena arena) {
    int[] ends = arena.copyOf(runs.starts(), 1, runs.count() + 1);
    return new RowRanges(runs.starts(), ends, runs.count(), new Shape.Runs(runs), arena);
  }

  int[] lastRows() {
    return IntArrays.linear(-1, 1, to, size, arena);
  }

  int[] lengths() {
    if (lengths == null) {
      lengths = subtract(to, from, size, arena.ints(size));
    }
    return lengths;
  }

  private static int[] subtract(int[] a, int[] b, int size, int[] differences) {
    for (int i = 0; i < size; i++) {
      differences[i] = a[i] - b[i];
    }
    return differences;
  }

  public int longest() {
    if (longest < 0) {
      longest = CodeRange.of(lengths(), size).most();
    }
    return longest;
  }

  /**
   * {@code added} plus the sum of each range's terms, as a difference of running totals. For the
   * terms 5, 1, 3, 2 those are 0, 5, 6, 9, 11, so the rows from 1 up to 3 add up to 9 - 5. The
   * totals may wrap around.
   */
  int[] sums(int[] terms, int rows, int added) {
    int[] totals = arena.ints(rows + 1);
    totals[0] = 0;
    IntArrays.runningTotals(0, terms, rows, totals, 1);
    int[] sums = arena.ints(size);
    for (int i = 0; i < size; i++) {
      sums[i] = added + totals[to[i]] - totals[from[i]];
    }
    return sums;
  }

  long[] sums(long[] terms, int rows) {
    long[] totals = arena.longs(rows + 1);
    long total = 0;
    for (int row = 0; row < rows; row++) {
      totals[row] = total;
      total += terms[row];
    }
    totals[rows] = total;
    long[] sums = arena.longs(size);
    for (int i = 0; i < size; i++) {
      sums[i] = totals[to[i]] - totals[from[i]];
    }
    return sums;
  }

  /** The totals must need no rounding. */
  double[] sums(double[] terms, int rows) {
    double[] totals = arena.doubles(rows + 1);
    double total = 0;
    for (int row = 0; row < rows; row++) {
      totals[row] = total;
      total += terms[row];
    }
    totals[rows] = total;
    double[] sums = arena.doubles(size);
    for (int i = 0; i < size; i++) {
      sums[i] = totals[to[i]] - totals[from[i]];
    }
    return sums;
  }

  /** Whether {@link #greatest} may be called. */
  boolean findsGreatest() {
    return shape instanceof Shape.Runs
        || shape instanceof Shape.Running
        || longest() <= LONGEST_SCANNED;
  }

  /** The greatest rank in each range. No rank is less than {@link #ABSENT}. */
  public int[] greatest(int[] ranks, int rows) {
    int[] best = arena.ints(size);
    Arrays.fill(best, 0, size, ABSENT);
    if (shape instanceof Shape.Runs(EqualKeyRuns runs)) {
      offerToRuns(ranks, runs.runOfRow(), rows, best);
    } else if (shape instanceof Shape.Sliding(int first, int width) && width <= LONGEST_SCANNED) {
      int[] shifted = arena.ints(size);
      for (int shift = first; shift < first + width; shift++) {
        int start = Math.max(0, -shift);
        int end = Math.min(size, rows - shift);
        if (start < end) {
          System.arraycopy(ranks, start + shift, shifted, start, end - start);
          offerShifted(shifted, shift, SelectionVectors.all(size), from, to, size, best);
        }
      }
    } else {
      long[] wide = arena.longs(rows);
      for (int row = 0; row < rows; row++) {
        wide[row] = ranks[row];
      }
      return IntArrays.lowHalves(greatest(wide, rows), size, arena);
    }
    return best;
  }

  /** Goes through four parts of the rows at once, since each row waits for the one before it. */
  private static void offerToRuns(int[] ranks, int[] runs, int rows, int[] best) {
    int part = rows / 4;
    for (int row = 0; row < part; row++) {
      offer(ranks[row], runs[row], best);
      offer(ranks[row + part], runs[row + part], best);
      offer(ranks[row + 2 * part], runs[row + 2 * part], best);
      offer(ranks[row + 3 * part], runs[row + 3 * part], best);
    }
    for (int row = 4 * part; row < rows; row++) {
      offer(ranks[row], runs[row], best);
    }
  }

  private static void offer(int rank, int run, int[] best) {
    best[run] = Math.max(best[run], rank);
  }

  /** All arrays are read at one position, so that the loop runs on the vector units. */
  private static void offerShifted(
      int[] shifted, int shift, int[] counting, int[] from, int[] to, int size, int[] best) {
    for (int i = 0; i < size; i++) {
      int row = counting[i] + shift;
      int outside = ((row - from[i]) | ~(row - to[i])) >> 31;
      best[i] = Math.max(best[i], shifted[i] | outside);
    }
  }

  public long[] greatest(long[] ranks, int rows) {
    long[] best = arena.longs(size);
    int[] marks =
        shape instanceof Shape.Runs(EqualKeyRuns runs)
            ? runs.marks()
            : shape instanceof Shape.Running running ? running.marks() : null;
    if (marks != null) {
      long[] soFar = greatestSoFar(ranks, marks, rows, arena.longs(rows + 1));
      for (int i = 0; i < size; i++) {
        best[i] = soFar[to[i]] | ~((from[i] - to[i]) >> 31);
      }
      return best;
    }
    Arrays.fill(best, 0, size, ABSENT);
    for (int place = 0; place < longest(); place++) {
      for (int i = 0; i < size; i++) {
        int row = from[i] + place;
        int inside = (row - to[i]) >> 31;
        best[i] = greater(best[i], ranks[row & inside] | ~inside);
      }
    }
    return best;
  }

  private static long[] greatestSoFar(long[] ranks, int[] marks, int rows, long[] before) {
    long running = ABSENT;
    for (int row = 0; row < rows; row++) {
      running = greater(running | -marks[row], ranks[row]);
      before[row + 1] = running;
    }
    return before;
  }

  /** The compiler may make a branch of {@link Math#max} of longs, which would be mispredicted. */
  private static long greater(long rank, long other) {
    long lead = rank - other;
    return rank - (lead & (lead >> 63));
  }
}
