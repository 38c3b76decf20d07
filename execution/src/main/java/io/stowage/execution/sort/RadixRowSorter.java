package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.SortDirection;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the order of a batch's rows without comparing any two of them.
 *
 * <p>Of each {@linkplain SortKeyDigits digit} only the bits that vary among the rows matter. As
 * many of those as fit are packed into one word above the row's position, and the words are sorted.
 * Rows that still tie are sorted the same way by the digits that are left. A digit that fitted only
 * in part is simply read again: among tied rows its upper bits no longer vary. The sort is stable.
 */
final class RadixRowSorter {
  /** The memory that sorting takes. */
  static final int BYTES_PER_ROW = Integer.BYTES + 2 * Long.BYTES;

  /**
   * Extracting the varying bits one by one is slower than subtracting the minimum, so it must save
   * at least this many bits.
   */
  private static final int BITS_WORTH_PICKING = 8;

  private static final int ROWS_BETWEEN_CANCEL_CHECKS = 64;

  private static final int PREFIX_BITS = 40;

  private final SortKeyDigits[] keys;
  private final int[] rows;
  private final long[] words;
  private final long[] scratch;
  private final RadixSort radix = new RadixSort();

  // The next digit to pack.
  private int key;
  private int depth;

  /** Takes its arrays from the batch's arena. */
  RadixRowSorter(Batch keyColumns, List<SortDirection> directions) {
    keys = new SortKeyDigits[directions.size()];
    Arrays.setAll(keys, k -> new SortKeyDigits(keyColumns.column(k), directions.get(k)));
    int count = keyColumns.rows();
    rows = keyColumns.arena().ints(count);
    for (int row = 0; row < count; row++) {
      rows[row] = row;
    }
    words = keyColumns.arena().longs(count);
    scratch = keyColumns.arena().longs(count);
  }

  /** The rows' numbers: in their order within each range that has been sorted. */
  int[] rows() {
    return rows;
  }

  /**
   * Each row's leading varying bits. A row with a smaller prefix comes before one with a larger.
   */
  long[] prefixes() {
    key = 0;
    depth = keys.length == 0 ? 0 : keys[0].firstDepth();
    pack(0, rows.length, PREFIX_BITS);
    return words;
  }

  void sort(int from, int to) {
    if (keys.length > 0) {
      sort(from, to, 0, keys[0].firstDepth());
    }
  }

  /** Recurses only into ties of at most half the range, so long texts cannot exhaust the stack. */
  private void sort(int from, int to, int firstKey, int firstDepth) {
    while (to - from > 1) {
      key = firstKey;
      depth = firstDepth;
      int positionBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from - 1);
      int keyBits = pack(from, to, Long.SIZE - 1 - positionBits);
      if (keyBits == 0) {
        return;
      }
      sortPacked(from, to, positionBits, keyBits);
      if (key == keys.length) {
        return;
      }
      firstKey = key;
      firstDepth = depth;
      int largeFrom = 0;
      int largeTo = 0;
      for (int start = from, end; start < to; start = end) {
        end = endOfTie(start, to, positionBits);
        if (end - start > (to - from) / 2) {
          largeFrom = start;
          largeTo = end;
        } else if (end - start > 1) {
          sort(start, end, firstKey, firstDepth);
        }
      }
      from = largeFrom;
      to = largeTo;
    }
  }

  /** Packs the next digits into at most {@code room} bits of each word, and says into how many. */
  private int pack(int from, int to, int room) {
    Arrays.fill(words, from, to, 0);
    int used = 0;
    while (key < keys.length && used < room) {
      if (to - from > ROWS_BETWEEN_CANCEL_CHECKS) {
        RowSizeAndCancellationGuard.checkCancelled();
      }
      boolean more = keys[key].load(depth, rows, from, to, scratch);
      used += packDigit(from, to, room - used);
      if (used > room) {
        return room;
      }
      if (more) {
        depth++;
      } else if (++key < keys.length) {
        depth = keys[key].firstDepth();
      }
    }
    return used;
  }

  /** Appends as many varying bits of the loaded digit as fit, and says how many there are. */
  private int packDigit(int from, int to, int room) {
    long first = scratch[from];
    long min = first;
    long max = first;
    long varying = 0;
    for (int i = from + 1; i < to; i++) {
      min = Math.min(min, scratch[i]);
      max = Math.max(max, scratch[i]);
      varying |= scratch[i] ^ first;
    }
    int rangeBits = Long.SIZE - Long.numberOfLeadingZeros(max - min);
    boolean pick = Long.bitCount(varying) <= rangeBits - BITS_WORTH_PICKING;
    int width = pick ? Long.bitCount(varying) : rangeBits;
    int taken = Math.min(width, room);
    int dropped = width - taken;
    if (pick) {
      for (int i = from; i < to; i++) {
        long bits = Long.compress(scratch[i] ^ Long.MIN_VALUE, varying);
        words[i] = (words[i] << taken) | (bits >>> dropped);
      }
    } else if (width > 0) {
      for (int i = from; i < to; i++) {
        words[i] = (words[i] << taken) | ((scratch[i] - min) >>> dropped);
      }
    }
    return width;
  }

  private void sortPacked(int from, int to, int positionBits, int keyBits) {
    for (int i = from; i < to; i++) {
      words[i] = (words[i] << positionBits) | (i - from);
    }
    radix.sort(words, scratch, from, to, positionBits, positionBits + keyBits);
    long positionMask = (1L << positionBits) - 1;
    for (int i = from; i < to; i++) {
      scratch[i] = rows[from + (int) (words[i] & positionMask)];
    }
    for (int i = from; i < to; i++) {
      rows[i] = (int) scratch[i];
    }
  }

  private int endOfTie(int start, int to, int positionBits) {
    long tied = words[start] >>> positionBits;
    int end = start + 1;
    while (end < to && words[end] >>> positionBits == tied) {
      end++;
    }
    return end;
  }
}
