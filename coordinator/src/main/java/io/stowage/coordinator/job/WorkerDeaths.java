package io.stowage.coordinator.job;

import io.stowage.catalog.job.Suspicion;
import io.stowage.catalog.placement.Topology;
import io.stowage.coordinator.tiling.Unavailable;
import io.stowage.model.error.SqlState;
import io.stowage.protocol.engine.Engine;
import java.util.function.Supplier;

/**
 * Counts the workers that die in turn under one job's work. A death lengthens a chain only if the
 * work was sent after the chain's last death, to a worker that had just answered a ping.
 *
 * <p>For example, a task kills w0, is retried on w1 and kills that: a chain of two, so the job is
 * isolated. But if w0 and w1 are cut off together, w1 answers no ping, and the chain stays at one.
 * So it does if w1 dies an hour later under another stage, or under tasks that it had from the
 * start.
 */
final class WorkerDeaths {
  private static final int SUSPECT = Suspicion.DEATHS_BEFORE_ISOLATION;

  /** The chain that ended the last attempt, which all the work of the next one continues. */
  private int inherited;

  private int longest;
  private boolean isolated;

  Engine watching(Engine engine, Supplier<Topology> topologies) {
    return attempt -> new WatchedExecution(engine.open(attempt), this, topologies);
  }

  synchronized boolean needIsolation() {
    return longest >= SUSPECT;
  }

  synchronized void noteIsolation() {
    isolated = true;
  }

  synchronized boolean crashedInIsolation() {
    return longest > SUSPECT;
  }

  /** Notes that an attempt has failed, and tells whether the job must now ask for isolation. */
  synchronized boolean endAttempt() {
    isolated &= !crashedInIsolation();
    longest = Math.min(longest, SUSPECT);
    inherited = longest;
    return needIsolation() && !isolated;
  }

  synchronized int inherited() {
    return inherited;
  }

  /** Deaths beside other suspects prove nothing more. */
  synchronized void noteChain(int deaths) {
    longest = Math.max(longest, isolated ? deaths : Math.min(deaths, SUSPECT));
  }

  /** Ends the attempt if the job may start no more work as things are. */
  synchronized void checkMayContinue() {
    if (crashedInIsolation() || (needIsolation() && !isolated)) {
      throw new Unavailable(SqlState.SYSTEM_ERROR, "workers keep dying under this job");
    }
  }
}
