package io.stowage.execution.sort;

import io.stowage.columns.vector.VectorArena;
import io.stowage.model.limit.RowSizeAndCancellationGuard;

/**
 * Finishes the sort of short runs of rows that tie so far, thousands of rows at a time. Their cache
 * misses then overlap, and a run of two rows does not pay for loops and tables of its own.
 *
 * <p>A word holds the number of a row's run, then those bits of the next digits that differ within
 * any run, and then the row's position. So the rest of a text that is equal within each run takes
 * no bits.
 */
final class TiedRunSorter {
  static final int LONGEST_RUN = 256;

  private static final int POSITION_BITS = 11;
  private static final int CAPACITY = 1 << POSITION_BITS;
  private static final int KEY_BITS = Long.SIZE - 2 * POSITION_BITS;

  private final SortKeyDigits[] keys;
  private final int[] order;
  private final RadixSort radix;
  private final int[] rows;
  private final int[] places;

  /** All ones in each row that continues the run of the row before it, and otherwise zero. */
  private final int[] continues;

  private final long[] words;
  private final long[] digits;
  private int size;

  // The first digit by which the runs are not yet sorted.
  private int key;
  private int depth;

  /** Sorts runs within {@code order}, which holds numbers of the keys' rows. */
  TiedRunSorter(SortKeyDigits[] keys, int[] order, RadixSort radix, VectorArena arena) {
    int capacity = Math.min(CAPACITY, order.length);
    this.keys = keys;
    this.order = order;
    this.radix = radix;
    this.rows = arena.ints(capacity);
    this.places = arena.ints(capacity);
    this.continues = arena.ints(capacity);
    this.words = arena.longs(capacity);
    this.digits = arena.longs(capacity);
  }

  /** Has a run sorted from the given digit on, at the latest by {@link #finish}. */
  void add(int from, int to, int firstKey, int firstDepth) {
    if (size + to - from > CAPACITY || firstKey != key || firstDepth != depth) {
      finish();
      key = firstKey;
      depth = firstDepth;
    }
    for (int place = from; place < to; place++, size++) {
      places[size] = place;
      continues[size] = (from - place) >> 31;
    }
  }

  void finish() {
    while (size > 0 && key < keys.length) {
      int run = -1;
      for (int i = 0; i < size; i++) {
        rows[i] = order[places[i]];
        run += 1 + continues[i];
        words[i] = run;
      }
      int bits = pack() + Integer.SIZE - Integer.numberOfLeadingZeros(run);
      for (int i = 0; i < size; i++) {
        words[i] = words[i] << POSITION_BITS | i;
      }
      radix.sort(words, digits, 0, size, POSITION_BITS, POSITION_BITS + bits);
      for (int i = 0; i < size; i++) {
        order[places[i]] = rows[(int) words[i] & (CAPACITY - 1)];
      }
      size = key < keys.length ? keepTies() : 0;
    }
    size = 0;
  }

  /** Appends as many of the next digits as fit, and returns their bits. */
  private int pack() {
    int used = 0;
    while (key < keys.length && used < KEY_BITS) {
      RowSizeAndCancellationGuard.checkCancelled();
      boolean more = keys[key].load(depth, rows, 0, size, digits);
      long varying = varyingWithinRuns();
      int width = Long.bitCount(varying);
      int taken = Math.min(width, KEY_BITS - used);
      if (width > 0) {
        RadixRowSorter.appendPicked(digits, varying, taken, 0, size, words);
      }
      used += taken;
      if (taken < width) {
        break;
      }
      if (more) {
        depth++;
      } else if (++key < keys.length) {
        depth = keys[key].firstDepth();
      }
    }
    return used;
  }

  private long varyingWithinRuns() {
    long varying = 0;
    for (int i = 1; i < size; i++) {
      varying |= (digits[i] ^ digits[i - 1]) & continues[i];
    }
    return varying;
  }

  private int keepTies() {
    int kept = 0;
    int tiesBefore = 0;
    for (int i = 0; i < size; i++) {
      long difference = i + 1 < size ? (words[i] ^ words[i + 1]) >>> POSITION_BITS : 1;
      int tiesAfter = (int) ((difference - 1) >> 63);
      places[kept] = places[i];
      continues[kept] = tiesBefore;
      kept -= tiesBefore | tiesAfter;
      tiesBefore = tiesAfter;
    }
    return kept;
  }
}
