package io.stowage.catalog.time;

import java.util.List;

/**
 * The time at which a command was accepted, in milliseconds since 1970, with the bounds that the
 * members' clocks put on it. Whatever must last for a time has an {@link Expiry}. Nothing relies on
 * times rising, so a wrong one is forgotten with the next command.
 *
 * <p>For example, if the clocks of three members say 10:00, 10:00 and 23:00, all three values are
 * 10:00. If one of the first two members is down, either clock that is left may be the wrong one,
 * and the bounds are 10:00 and 23:00.
 *
 * @param millis the best guess, to be shown
 */
public record CatalogTime(long millis, long earliest, long latest) {
  public static CatalogTime exactly(long millis) {
    return new CatalogTime(millis, millis, millis);
  }

  /**
   * The bounds that a majority of the members vouch for, so that a minority cannot move them past
   * the true time.
   *
   * @param readings of at least a majority, starting with the leader's own
   */
  public static CatalogTime agreed(List<CatalogTime> readings, int majority) {
    long[] earliest = readings.stream().mapToLong(CatalogTime::earliest).sorted().toArray();
    long[] latest = readings.stream().mapToLong(CatalogTime::latest).sorted().toArray();
    long reached = earliest[readings.size() - majority];
    long notPassed = latest[majority - 1];
    return new CatalogTime(
        Math.clamp(readings.getFirst().millis(), reached, notPassed), reached, notPassed);
  }

  /** As if the guess were certain. Only the outcomes of old logs may depend on it. */
  public CatalogTime asGuessed() {
    return exactly(millis);
  }

  public CatalogTime plus(long elapsedMs) {
    return new CatalogTime(millis + elapsedMs, earliest + elapsedMs, latest + elapsedMs);
  }
}
