package io.stowage.catalog.job;

import io.stowage.model.error.SqlState;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * How far a job is suspected of killing the nodes that run it. One that was there at two deaths
 * goes on only in isolation: as the one suspect that runs in the whole cluster. If a node dies
 * under it even then, it gets a last try a minute later, by when a burst of other faults should be
 * over.
 *
 * @param takeovers how many of its coordinators have died
 * @param isolated whether it is the suspect that may run now
 * @param crashedAt when a node died under it in isolation
 */
public record Suspicion(int takeovers, boolean isolated, OptionalLong crashedAt) {
  public static final Suspicion NONE = new Suspicion(0, false, OptionalLong.empty());
  public static final int DEATHS_BEFORE_ISOLATION = 2;
  public static final Duration WAIT_FOR_LAST_TRY = Duration.ofMinutes(1);

  public static final Failure VERDICT =
      new Failure(
          SqlState.SYSTEM_ERROR,
          "the nodes that ran this job kept dying, twice while it was the only suspect, so it is not run again; nothing was published. Their logs may say why");

  public boolean needsIsolation() {
    return takeovers >= DEATHS_BEFORE_ISOLATION || crashedAt.isPresent();
  }

  public boolean isOnLastTry() {
    return isolated && crashedAt.isPresent();
  }

  /** A time far in the future came from a wrong clock, and is not waited for. */
  public boolean mustWait(long now) {
    return crashedAt.stream().anyMatch(at -> Math.abs(now - at) < WAIT_FOR_LAST_TRY.toMillis());
  }

  public Suspicion inIsolation() {
    return new Suspicion(takeovers, true, crashedAt);
  }

  public Suspicion afterDeath(long now) {
    return isolated ? new Suspicion(takeovers, false, OptionalLong.of(now)) : this;
  }

  Suspicion afterTakeover() {
    return new Suspicion(takeovers + 1, isolated, crashedAt);
  }
}
