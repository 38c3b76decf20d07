package io.stowage.coordinator.engine;

import io.stowage.catalog.job.JobCrashHistory;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.protocol.engine.ExecutionEngine;
import java.util.function.Supplier;

/**
 * Detects a poison job, one whose tasks kill workers, by counting the workers that die one after
 * another while running its tasks. A death lengthens such a chain only if the task was sent after
 * the chain's last death, to a worker that had just answered a ping, and that no longer answers
 * one.
 *
 * <p>For example, a task kills w0, is retried on w1 and kills that too. This is a chain of two, so
 * the job is isolated. But if w0 and w1 are cut off together, w1 answers no ping, and the chain
 * stays at one. It also stays at one if w1 dies an hour later in another stage, or while running
 * tasks that it had from the start, or if the same process of w0 has registered again by then.
 */
public final class PoisonJobDetector {
  private static final int SUSPECT = JobCrashHistory.DEATHS_BEFORE_ISOLATION;

  /** The chain that ended the last attempt, which all the work of the next one continues. */
  private int inherited;

  private int longest;
  private boolean isolated;

  public ExecutionEngine watching(ExecutionEngine engine, Supplier<ClusterTopology> topologies) {
    return attempt -> new CrashReportingAttemptExecution(engine.open(attempt), this, topologies);
  }

  public synchronized boolean needIsolation() {
    return longest >= SUSPECT;
  }

  public synchronized void noteIsolation() {
    isolated = true;
  }

  public synchronized boolean crashedInIsolation() {
    return longest > SUSPECT;
  }

  /** Notes that an attempt has failed, and tells whether the job must now ask for isolation. */
  public synchronized boolean endAttempt() {
    isolated &= !crashedInIsolation();
    longest = Math.min(longest, SUSPECT);
    inherited = longest;
    return needIsolation() && !isolated;
  }

  synchronized int inherited() {
    return inherited;
  }

  /**
   * Outside isolation the count stops at the threshold, since another suspect job may be the cause.
   */
  synchronized void noteChain(int deaths) {
    longest = Math.max(longest, isolated ? deaths : Math.min(deaths, SUSPECT));
  }

  /** Ends the attempt if the job may start no more work as things are. */
  synchronized void checkMayContinue() {
    if (crashedInIsolation() || (needIsolation() && !isolated)) {
      throw new WorkersUnavailableException(
          SqlState.SYSTEM_ERROR, "workers keep dying under this job");
    }
  }
}
