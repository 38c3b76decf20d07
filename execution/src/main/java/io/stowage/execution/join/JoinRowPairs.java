package io.stowage.execution.join;

import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.CodeRange;
import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.RowBitmap;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;

/**
 * Up to one batch of pairs of row numbers, each a probe row and a build row, in the order of the
 * probe rows.
 */
final class JoinRowPairs {
  private static final int LIMIT = Batch.TARGET_ROWS;

  private static final int BLOCK = 256;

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

  /**
   * Lists the next candidates of the rows before {@code end}.
   *
   * @param pads whether a row without any is paired with no build row
   */
  void fill(JoinMatchCandidates candidates, int end, boolean pads) {
    int from = row;
    int to = Math.min(end, from + LIMIT);
    if (!candidates.atMostOne) {
      fillRanges(candidates.first, candidates.count, to, pads ? 1 : 0);
      return;
    }
    size = to - from;
    System.arraycopy(candidates.first, from, build, 0, size);
    if (pads || CodeRange.of(build, size).least() >= 0) {
      IntArrays.countFrom(from, size, probe);
      row = to;
    } else {
      fillProbeRows(candidates, to, true);
      for (int i = 0; i < size; i++) {
        build[i] = candidates.first[probe[i]];
      }
    }
  }

  /** Lists only probe rows: the next ones that have a candidate, or those that have none. */
  void fillProbeRows(JoinMatchCandidates candidates, int end, boolean matched) {
    int[] first = candidates.first;
    int to = Math.min(end, row + LIMIT);
    if (row == 0) {
      RowBitmap found = RowBitmap.within(first, to, 0, Integer.MAX_VALUE);
      size = (matched ? found : found.invert()).list(probe);
      row = to;
      return;
    }
    int flip = matched ? -1 : 0;
    int count = 0;
    for (int at = row; at < to; at++) {
      probe[count] = at;
      count += (first[at] ^ flip) >>> 31;
    }
    size = count;
    row = to;
  }

  /**
   * Notes at each row's first pair how the row numbers jump there, and then adds the jumps up. So
   * no loop ends with a row's pairs, which the processor could not predict.
   */
  private void fillRanges(int[] first, int[] counts, int to, int fewest) {
    long wanted = to - row > BLOCK ? LIMIT : 0;
    for (int at = row; at < to && wanted < LIMIT; at++) {
      wanted += 1L + counts[at];
    }
    int room = (int) Math.min(LIMIT, wanted);
    Arrays.fill(probe, 0, room + 1, 0);
    Arrays.fill(build, 0, room + 1, 1);
    int count = 0;
    int at = row;
    int skipped = listed;
    int probeRow = 0;
    int distance = 1;
    for (; at < to; at++, skipped = 0) {
      int left = Math.max(counts[at], fewest) - skipped;
      int ownDistance = first[at] + skipped - count;
      probe[count] += at - probeRow;
      build[count] += ownDistance - distance;
      probeRow = at;
      distance = ownDistance;
      if (left > room - count) {
        skipped += room - count;
        count = room;
        break;
      }
      count += left;
    }
    IntArrays.runningTotals(0, probe, count, probe, 0);
    IntArrays.runningTotals(0, build, count, build, 0);
    size = count;
    row = at;
    listed = skipped;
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
        .beside(
            padded && CodeRange.of(build, size).least() < 0
                ? buildSide.selectOrNull(build, size)
                : select(buildSide, build));
  }

  /** Consecutive rows, as of the side on which each has one match, need not be gathered. */
  private Batch select(Batch rows, int[] chosen) {
    int first = chosen[0];
    if (size == 0 || chosen[size - 1] != first + size - 1) {
      return rows.select(chosen, size);
    }
    int[] counting = SelectionVectors.all(size);
    int misplaced = 0;
    for (int i = 0, count = size; i < count; i++) {
      misplaced |= (chosen[i] - first) ^ counting[i];
    }
    return misplaced == 0 ? rows.slice(first, first + size) : rows.select(chosen, size);
  }
}
