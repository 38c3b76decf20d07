package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;

/**
 * Up to one batch of pairs of row numbers, each a probe row and a build row, in the order of the
 * probe rows.
 */
final class JoinRowPairs {
  private static final int LIMIT = Batch.TARGET_ROWS;

  /**
   * Pairs are written four at a time, so that most rows need no loop whose end is hard to predict.
   */
  private static final int UNROLLED = 4;

  final int[] probe = new int[2 * LIMIT];
  final int[] build = new int[2 * LIMIT];
  int size;

  /** The first probe row that has candidates left, and how many of them have been listed. */
  int row;

  private int listed;

  private final VectorArena arena = VectorArena.reusing();

  void start(int firstRow) {
    row = firstRow;
    listed = 0;
  }

  /** Leaves out the remaining candidates of the current row. */
  void skipRow() {
    start(row + 1);
  }

  /** Lists the next candidates of the rows before {@code end}. */
  void fill(JoinMatchCandidates candidates, int end) {
    int to = Math.min(end, row + LIMIT);
    if (candidates.atMostOne) {
      fillSingles(candidates.first, to);
    } else {
      fillRanges(candidates.first, candidates.count, to);
    }
  }

  private void fillSingles(int[] first, int to) {
    int count = 0;
    for (int at = row; at < to; at++) {
      probe[count] = at;
      build[count] = first[at];
      count += ~first[at] >>> 31;
    }
    size = count;
    row = to;
  }

  private void fillRanges(int[] first, int[] counts, int to) {
    int count = 0;
    int at = row;
    int skipped = listed;
    for (; at < to; at++, skipped = 0) {
      int left = counts[at] - skipped;
      int taken = Math.min(left, LIMIT - count);
      write(count, at, first[at] + skipped, taken);
      count += taken;
      if (taken < left) {
        skipped += taken;
        break;
      }
    }
    size = count;
    row = at;
    listed = skipped;
  }

  private void write(int at, int probeRow, int buildRow, int count) {
    int end = at + count;
    do {
      for (int i = 0; i < UNROLLED; i++) {
        probe[at + i] = probeRow;
        build[at + i] = buildRow + i;
      }
      at += UNROLLED;
      buildRow += UNROLLED;
    } while (at < end);
  }

  /** Keeps the pairs at these ascending positions. */
  void keep(int[] positions, int count) {
    for (int i = 0; i < count; i++) {
      probe[i] = probe[positions[i]];
      build[i] = build[positions[i]];
    }
    size = count;
  }

  /** Inserts these probe rows, which must ascend, each paired with no build row. */
  void interleave(int[] alone, int count) {
    int pair = size - 1;
    size += count;
    for (int to = size - 1, next = count - 1; next >= 0; to--) {
      if (pair >= 0 && probe[pair] > alone[next]) {
        probe[to] = probe[pair];
        build[to] = build[pair--];
      } else {
        probe[to] = alone[next--];
        build[to] = JoinMatchCandidates.NONE;
      }
    }
  }

  /** The pairs' probe rows beside their build rows, gathered only when read. */
  Batch rows(Batch probeRows, Batch buildRows, boolean padded) {
    // Where an input is lent, so is the output, and nobody reads the pairs before these any more.
    arena.recycle();
    VectorArena into =
        probeRows.arena().lends() || buildRows.arena().lends() ? arena : VectorArena.HEAP;
    Batch buildSide = buildRows.drawingFrom(into);
    return select(probeRows.drawingFrom(into), probe)
        .beside(padded ? buildSide.selectOrNull(build, size) : select(buildSide, build));
  }

  /** Consecutive rows, as of the side on which each has one match, need not be gathered. */
  private Batch select(Batch rows, int[] chosen) {
    int first = chosen[0];
    if (size == 0 || chosen[size - 1] != first + size - 1) {
      return rows.select(chosen, size);
    }
    int misplaced = 0;
    for (int i = 0; i < size; i++) {
      misplaced |= (chosen[i] - first) ^ i;
    }
    return misplaced == 0 ? rows.slice(first, first + size) : rows.select(chosen, size);
  }
}
