package io.stowage.catalog.time;

/**
 * What another member's clock showed at some moment between a call and its reply. Those two are
 * timed by this member's monotonic clock.
 */
public record RemoteClockReading(CatalogTime shown, long askedAt, long receivedAt) {
  /** Monotonic clocks drift apart by a few milliseconds at most in this time. */
  private static final long PREFERRED_MS = 30_000;

  private static final long DRIFT_MS = 5;

  /** What that clock shows at a later moment. The bounds hold however late the reply was. */
  public CatalogTime at(long monotonic) {
    CatalogTime least = shown.plus(monotonic - receivedAt);
    return new CatalogTime(least.millis(), least.earliest(), least.latest() + roundTrip());
  }

  /** The next reading, unless this recent one is more exact and agrees with it. */
  public RemoteClockReading orBetter(RemoteClockReading next) {
    long age = next.receivedAt - receivedAt;
    long lead = shown.millis() + age - next.shown.millis();
    boolean agrees = -roundTrip() - DRIFT_MS <= lead && lead <= next.roundTrip() + DRIFT_MS;
    return agrees && age < PREFERRED_MS && roundTrip() < next.roundTrip() ? this : next;
  }

  private long roundTrip() {
    return Math.max(0, receivedAt - askedAt);
  }
}
