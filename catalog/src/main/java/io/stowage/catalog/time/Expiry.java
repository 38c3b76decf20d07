package io.stowage.catalog.time;

import java.time.Duration;

/**
 * The end of something that must last for a time, whichever clock is wrong. It is counted from the
 * latest time at which its start may have been, and has passed only once the earliest possible time
 * is beyond it.
 *
 * <p>For example, two members are up, and their clocks say January and June. What is to last for a
 * day from now ends when both have reached a day in June. So doubt can only keep things longer.
 *
 * @param millis since 1970, to be stored
 */
public record Expiry(long millis) {
  public static Expiry after(CatalogTime start, Duration life) {
    return new Expiry(start.latest()).plus(life);
  }

  public Expiry plus(Duration more) {
    return new Expiry(millis + more.toMillis());
  }

  public boolean hasPassedAt(CatalogTime now) {
    return millis < now.earliest();
  }
}
