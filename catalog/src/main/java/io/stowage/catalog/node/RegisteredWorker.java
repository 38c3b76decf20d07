package io.stowage.catalog.node;

import io.stowage.model.table.WorkerId;

/**
 * The catalog's record of a worker's latest incarnation.
 *
 * @param incarnation drawn from the same sequence as attempt numbers, so the two can be compared
 * @param token the token of its registration, by which a repeated registration is recognized
 * @param leaving whether it is to be drained. This is kept across restarts.
 * @param since when it entered its state, in milliseconds of the catalog's clock
 */
public record RegisteredWorker(
    WorkerSpec spec,
    long incarnation,
    String token,
    WorkerState state,
    boolean leaving,
    long since) {
  public WorkerId id() {
    return spec.id();
  }

  /** Whether the worker is up or draining, so that its replicas count. */
  public boolean serves() {
    return state == WorkerState.UP || state == WorkerState.DRAINING;
  }

  /**
   * Whether its state changed in the last {@code millis}. A time far in the future came from a
   * wrong clock, and does not count.
   */
  public boolean changedWithin(long millis, long now) {
    return Math.abs(now - since) < millis;
  }

  public RegisteredWorker in(WorkerState next, long now) {
    return new RegisteredWorker(spec, incarnation, token, next, leaving, now);
  }
}
