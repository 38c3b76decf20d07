package io.stowage.catalog.state;

import io.stowage.catalog.time.CatalogTime;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The one increasing sequence from which attempt numbers, table versions and incarnations are
 * drawn. Any two of those can therefore be compared for age.
 *
 * <p>The numbers also show whether the catalog has gone back in time. Say that it reaches 900, and
 * then comes back on old disks on which it stands at 700. Whenever a member has restarted, the
 * sequence skips far ahead and remembers the gap. So 701 to 900 are not used again, and a node that
 * knows one of them proves that writes have been forgotten, however late it turns up.
 */
final class CatalogSequence {
  /** No catalog issues numbers this fast, so none has reached the present time times this. */
  private static final long NUMBERS_PER_MS = 1000;

  private static final int MOST_GAPS = 4096;

  /** The numbers between these two were skipped. */
  record SequenceGap(long from, long to) {}

  private final AtomicLong last;
  private final NavigableMap<Long, SequenceGap> gaps = new ConcurrentSkipListMap<>();
  private long epoch;

  CatalogSequence(long last, long epoch, List<SequenceGap> gaps) {
    this.last = new AtomicLong(last);
    this.epoch = epoch;
    gaps.forEach(gap -> this.gaps.put(gap.from(), gap));
  }

  /** A number beyond those that a catalog which once stood at {@code last} can have issued. */
  static long farBeyond(long last, long now) {
    // The second case follows a clock that was ahead.
    return now * NUMBERS_PER_MS > last ? now * NUMBERS_PER_MS + 1 : last + Math.max(1, now);
  }

  long last() {
    return last.get();
  }

  /**
   * Counts another catalog's numbers as issued, and goes far beyond any that it may have used
   * since.
   */
  void adoptUpTo(long number, long now) {
    gaps.clear();
    last.set(farBeyond(Math.max(number, last()), now));
  }

  long next() {
    return last.incrementAndGet();
  }

  /** The Raft epoch of the last command, or 0 if none has been noted. */
  long epoch() {
    return epoch;
  }

  List<SequenceGap> gaps() {
    return List.copyOf(gaps.values());
  }

  /** Every command takes a number, so that the loss of any command can be noticed. */
  void beginCommand(long entered, CatalogTime time) {
    if (epoch != 0 && entered != epoch) {
      // One wrong clock must not take the sequence into the future, where a restore would not
      // follow.
      long now = time.earliest() * NUMBERS_PER_MS > last() ? time.earliest() : time.latest();
      var gap = new SequenceGap(last(), farBeyond(last(), now));
      gaps.put(gap.from(), gap);
      last.set(gap.to());
      if (gaps.size() > MOST_GAPS) {
        gaps.pollFirstEntry();
      }
    }
    epoch = entered;
    next();
  }

  /** Safe without the state's lock, like {@link #hasSkipped}. */
  boolean hasIssued(long number) {
    return number <= last() && !hasSkipped(number);
  }

  boolean hasSkipped(long number) {
    Map.Entry<Long, SequenceGap> before = gaps.lowerEntry(number);
    return before != null && number < before.getValue().to();
  }
}
