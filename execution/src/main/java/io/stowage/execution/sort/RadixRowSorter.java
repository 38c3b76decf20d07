package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.SortDirection;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  private static final int PREFIX_BITS = 30;

  private final SortKeyDigits[] keys;
  private final int[] rows;
  private final long[] words;
  private final long[] scratch;
  private final RadixSort radix = new RadixSort();

  private final VectorArena arena;
  private @Nullable TiedRunSorter shortTies;

  /** Whether the range that is being packed still has its rows in their own order. */
  private boolean inOrder;

  // The next digit to pack.
  private int key;
  private int depth;

  /** Takes its arrays from the batch's arena. */
  RadixRowSorter(Batch keyColumns, List<SortDirection> directions) {
    this(
        IntStream.range(0, directions.size())
            .mapToObj(k -> new SortKeyDigits(keyColumns.column(k), directions.get(k)))
            .toArray(SortKeyDigits[]::new),
        keyColumns.rows(),
        keyColumns.arena().longs(keyColumns.rows()),
        keyColumns.arena());
  }

  private RadixRowSorter(SortKeyDigits[] keys, int count, long[] words, VectorArena arena) {
    this.keys = keys;
    this.words = words;
    this.arena = arena;
    this.rows = arena.ints(count);
    this.scratch = arena.longs(count);
    this.depth = keys.length == 0 ? 0 : keys[0].firstDepth();
    for (int row = 0; row < count; row++) {
      rows[row] = row;
    }
  }

  /** The rows' numbers: in their order within each range that has been sorted. */
  int[] rows() {
    return rows;
  }

  /**
   * Each row's leading varying bits. A row with a smaller prefix comes before one with a larger.
   */
  static long[] prefixes(
      IntFunction<Vector> keyColumns, List<SortDirection> directions, int count) {
    long[] prefixes = new long[count];
    for (int k = 0, used = 0; k < directions.size() && used < PREFIX_BITS; k++) {
      SortKeyDigits digits = new SortKeyDigits(keyColumns.apply(k), directions.get(k));
      int[] codes = digits.codes();
      used +=
          codes != null
              ? packCodes(codes, digits.direction(), 0, count, PREFIX_BITS - used, prefixes)
              : new RadixRowSorter(new SortKeyDigits[] {digits}, count, prefixes, VectorArena.HEAP)
                  .pack(0, count, PREFIX_BITS - used);
    }
    return prefixes;
  }

  /** Sorts a range, of which no part has been sorted before. */
  void sort(int from, int to) {
    if (keys.length > 0) {
      inOrder = true;
      sort(from, to, 0, keys[0].firstDepth());
    }
    if (shortTies != null) {
      shortTies.finish();
    }
  }

  /** Recurses only into ties of at most half the range, so long texts cannot exhaust the stack. */
  private void sort(int from, int to, int firstKey, int firstDepth) {
    while (to - from > 1) {
      key = firstKey;
      depth = firstDepth;
      int positionBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from - 1);
      Arrays.fill(words, from, to, 0);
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
      for (int start = nextTie(from, to, positionBits), end;
          start < to;
          start = nextTie(end, to, positionBits)) {
        end = endOfTie(start, to, positionBits);
        if (end - start <= TiedRunSorter.LONGEST_RUN && to - from > TiedRunSorter.LONGEST_RUN) {
          shortTies = shortTies == null ? new TiedRunSorter(keys, rows, radix, arena) : shortTies;
          shortTies.add(start, end, firstKey, firstDepth);
        } else if (end - start > (to - from) / 2) {
          largeFrom = start;
          largeTo = end;
        } else {
          sort(start, end, firstKey, firstDepth);
        }
      }
      from = largeFrom;
      to = largeTo;
    }
  }

  /** Packs the next digits into at most {@code room} bits of each word, and says into how many. */
  private int pack(int from, int to, int room) {

    int used = 0;
    while (key < keys.length && used < room) {
      if (to - from > ROWS_BETWEEN_CANCEL_CHECKS) {
        RowSizeAndCancellationGuard.checkCancelled();
      }
      int[] codes = inOrder ? keys[key].codes() : null;
      boolean more = codes == null && keys[key].load(depth, rows, from, to, scratch);
      used +=
          codes == null
              ? packDigit(from, to, room - used)
              : packCodes(codes, keys[key].direction(), from, to, room - used, words);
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
    for (int i = from; i < to; i++) {
      min = Math.min(min, scratch[i]);
      max = Math.max(max, scratch[i]);
    }
    for (int i = from; i < to; i++) {
      varying |= scratch[i] ^ first;
    }
    int rangeBits = Long.SIZE - Long.numberOfLeadingZeros(max - min);
    boolean pick = Long.bitCount(varying) <= rangeBits - BITS_WORTH_PICKING;
    int width = pick ? Long.bitCount(varying) : rangeBits;
    int taken = Math.min(width, room);
    int dropped = width - taken;
    if (pick) {
      appendPicked(scratch, varying, taken, from, to, words);
    } else if (width > 0) {
      for (int i = from; i < to; i++) {
        words[i] = (words[i] << taken) | ((scratch[i] - min) >>> dropped);
      }
    }
    return width;
  }

  /** Appends the first {@code taken} of the {@code varying} bits of each digit. */
  static void appendPicked(long[] digits, long varying, int taken, int from, int to, long[] words) {
    int dropped = Long.bitCount(varying) - taken;
    for (int i = from; i < to; i++) {
      long bits = Long.compress(digits[i] ^ Long.MIN_VALUE, varying);
      words[i] = (words[i] << taken) | (bits >>> dropped);
    }
  }

  /** As {@link #packDigit}, straight from a key's codes, and with vector instructions. */
  private static int packCodes(
      int[] codes, SortDirection direction, int from, int to, int room, long[] words) {

    int min = Integer.MAX_VALUE;
    int max = 0;
    for (int i = from; i < to; i++) {
      min = Math.min(min, codes[i]);
      max = Math.max(max, codes[i]);
    }
    int flip = direction.descending() ? -1 : 0;
    int first = direction.descending() ? ~max : min;
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(max - min);
    int taken = Math.min(width, room);
    int dropped = width - taken;
    for (int i = from; i < to; i++) {
      words[i] = (words[i] << taken) | (((codes[i] ^ flip) - first) >>> dropped);
    }
    return width;
  }

  /** The first row of the next tie, or else {@code to}. */
  private int nextTie(int from, int to, int positionBits) {
    for (int i = from + 1; i < to; i++) {
      if ((words[i - 1] ^ words[i]) >>> positionBits == 0) {
        return i - 1;
      }
    }
    return to;
  }

  private void sortPacked(int from, int to, int positionBits, int keyBits) {
    for (int i = from; i < to; i++) {
      words[i] = (words[i] << positionBits) | (i - from);
    }
    radix.sort(words, scratch, from, to, positionBits, positionBits + keyBits);
    long positionMask = (1L << positionBits) - 1;
    if (inOrder) {
      inOrder = false;
      for (int i = from; i < to; i++) {
        rows[i] = from + (int) (words[i] & positionMask);
      }
      return;
    }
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
