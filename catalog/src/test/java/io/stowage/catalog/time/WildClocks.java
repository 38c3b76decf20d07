package io.stowage.catalog.time;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Days that pass while one of three members is down, and one clock may be years off. */
public final class WildClocks {
  private static final long DAY = Duration.ofDays(1).toMillis();

  private final SplittableRandom random;
  private long trueMillis = 20_000 * DAY;

  public WildClocks(long seed) {
    random = new SplittableRandom(seed);
  }

  public long trueMillis() {
    return trueMillis;
  }

  /** The time of a command that comes up to ten days after the last. */
  public CatalogTime next() {
    trueMillis += random.nextLong(10 * DAY);
    long error = random.nextBoolean() ? 0 : random.nextLong(-1000 * DAY, 1000 * DAY);
    List<CatalogTime> readings =
        List.of(CatalogTime.exactly(trueMillis), CatalogTime.exactly(trueMillis + error));
    return CatalogTime.agreed(random.nextBoolean() ? readings : readings.reversed(), 2);
  }
}
