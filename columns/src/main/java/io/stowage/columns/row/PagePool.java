package io.stowage.columns.row;

import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the arrays of closed pages for later ones. Pages outlive the collector's young generation,
 * so each fresh one would be zeroed, copied, and freed only by a full collection. An array that is
 * never given back is simply collected.
 */
public final class PagePool {
  private static final int FEWEST_WORDS = 1 << 10;
  private static final int MOST_WORDS = 1 << 22;

  /** There are 2^3 sizes for each doubling, so that little of an array is wasted. */
  private static final int SIZE_BITS = 3;

  /** An array that is a little too long costs less than a fresh one. */
  private static final int SIZES_THAT_SERVE = 3;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** In a small heap, idle arrays cause more full collections than they save. */
  private static final long MOST_IDLE_BYTES =
      Math.max(HEAP_BYTES / 32, (HEAP_BYTES - (1L << 30)) / 5);

  private static final boolean POISONS = PagePool.class.desiredAssertionStatus();

  private static final AtomicLong IDLE_BYTES = new AtomicLong();
  private static final List<ConcurrentLinkedDeque<IdleArray>> IDLE =
      Stream.generate(ConcurrentLinkedDeque<IdleArray>::new)
          .limit(sizeClass(MOST_WORDS) + 1L)
          .toList();
  private static final AtomicInteger NEXT_EVICTED = new AtomicInteger();

  /** Idle arrays are in nobody's reservation, so the collector may take them. */
  private static final class IdleArray extends SoftReference<long[]> {
    final int length;

    IdleArray(long[] array) {
      super(array);
      length = array.length;
    }
  }

  private PagePool() {}

  /** An array of at least this length, with arbitrary contents. */
  public static long[] take(int words) {
    if (words < FEWEST_WORDS || words > MOST_WORDS) {
      return new long[words];
    }
    int length = roundedUp(words);
    int smallest = sizeClass(length);
    for (int size = smallest; size < Math.min(smallest + SIZES_THAT_SERVE, IDLE.size()); size++) {
      long[] idle = removed(IDLE.get(size).pollFirst());
      if (idle != null) {
        return idle;
      }
    }
    return new long[length];
  }

  /** Takes an array that nobody will read again. */
  public static void giveBack(long[] array) {
    int length = array.length;
    if (length < FEWEST_WORDS || length > MOST_WORDS || length != roundedUp(length)) {
      return;
    }
    if (POISONS) {
      Arrays.fill(array, 0x5A5A5A5A5A5A5A5AL);
    }
    IDLE_BYTES.addAndGet((long) Long.BYTES * length);
    IDLE.get(sizeClass(length)).addFirst(new IdleArray(array));
    // All sizes take turns to give way, so that those which are no longer asked for disappear.
    for (int tries = 0; IDLE_BYTES.get() > MOST_IDLE_BYTES && tries < IDLE.size(); tries++) {
      removed(IDLE.get(Math.floorMod(NEXT_EVICTED.getAndIncrement(), IDLE.size())).pollLast());
    }
  }

  private static long @Nullable [] removed(@Nullable IdleArray idle) {
    if (idle == null) {
      return null;
    }
    IDLE_BYTES.addAndGet(-(long) Long.BYTES * idle.length);
    return idle.get();
  }

  private static int roundedUp(int words) {
    int unit = Integer.highestOneBit(words) >> SIZE_BITS;
    return (words + unit - 1) & -unit;
  }

  private static int sizeClass(int length) {
    int doublings =
        Integer.numberOfLeadingZeros(FEWEST_WORDS) - Integer.numberOfLeadingZeros(length);
    int units = length / (Integer.highestOneBit(length) >> SIZE_BITS);
    return ((doublings - 1) << SIZE_BITS) + units;
  }
}
