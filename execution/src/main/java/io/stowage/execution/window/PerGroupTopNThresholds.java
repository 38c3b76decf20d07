package io.stowage.execution.window;

import io.stowage.columns.compare.BranchFreeOrder;
import java.util.Arrays;

/**
 * Keeps, for each group, the N smallest sort-key prefixes seen so far. A row whose prefix is
 * greater than all of them has at least N rows (or N distinct values) strictly before it, and so
 * cannot be among the group's top N.
 */
final class PerGroupTopNThresholds {
  private final int places;
  private final boolean distinct;

  /** Each group's places, ascending. A free one holds the greatest prefix. */
  private long[] prefixes = new long[0];

  /** Each group's last place again, where more of them fit the cache. */
  private long[] thresholds = new long[0];

  private long taken;

  PerGroupTopNThresholds(int places, boolean distinct) {
    this.places = places;
    this.distinct = distinct;
  }

  /** How many places are taken in all groups together. */
  long taken() {
    return taken;
  }

  /** The memory that this takes once it has room for so many groups. */
  long bytesFor(int groups) {
    return Long.BYTES * (lengthFor(groups) + lengthFor(groups) / places);
  }

  void grow(int groups) {
    int before = prefixes.length;
    if (lengthFor(groups) > before) {
      prefixes = Arrays.copyOf(prefixes, Math.toIntExact(lengthFor(groups)));
      Arrays.fill(prefixes, before, prefixes.length, Long.MAX_VALUE);
      thresholds = Arrays.copyOf(thresholds, prefixes.length / places);
      Arrays.fill(thresholds, before / places, thresholds.length, Long.MAX_VALUE);
    }
  }

  void offer(int group, long prefix) {
    int first = group * places;
    int last = first + places - 1;
    if (prefix >= prefixes[last]
        || (distinct && Arrays.binarySearch(prefixes, first, last, prefix) >= 0)) {
      return;
    }
    taken += prefixes[last] == Long.MAX_VALUE ? 1 : 0;
    int at = last;
    for (; at > first && prefixes[at - 1] > prefix; at--) {
      prefixes[at] = prefixes[at - 1];
    }
    prefixes[at] = prefix;
    thresholds[group] = prefixes[last];
  }

  /** Lists those of some rows that may still be within the limit, possibly in place. */
  int admit(int[] groups, long[] ofRows, int[] tried, int count, int[] admitted) {
    long[] limits = thresholds;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = tried[i];
      admitted[kept] = row;
      kept += 1 - (int) BranchFreeOrder.isLess(limits[groups[row]], ofRows[row]);
    }
    return kept;
  }

  private long lengthFor(int groups) {
    long needed = (long) groups * places;
    return needed <= prefixes.length ? prefixes.length : Math.max(needed, 2L * prefixes.length);
  }
}
