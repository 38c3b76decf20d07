package io.stowage.catalog.node;

import io.stowage.model.table.WorkerId;

/**
 * A worker in its latest incarnation.
 *
 * @param incarnation from the same rising count as attempts, so the two can be compared
 * @param token that of the registration, to know it again
 * @param leaving whether it is to be drained; outlasts restarts
 * @param since when it entered its state, in milliseconds of the catalog's clock
 */
public record Worker(
    WorkerSpec spec,
    long incarnation,
    String token,
    WorkerState state,
    boolean leaving,
    long since) {
  public WorkerId id() {
    return spec.id();
  }

  /** Whether its copies count. */
  public boolean serves() {
    return state == WorkerState.UP || state == WorkerState.DRAINING;
  }

  /** A time far in the future came from a wrong clock, and is not waited for. */
  public boolean changedWithin(long millis, long now) {
    return Math.abs(now - since) < millis;
  }

  public Worker in(WorkerState next, long now) {
    return new Worker(spec, incarnation, token, next, leaving, now);
  }
}
