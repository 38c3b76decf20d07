package io.stowage.coordinator.engine;

import io.stowage.catalog.job.JobCrashHistory;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.protocol.engine.ExecutionEngine;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Finds the tasks of a job that kill workers, by counting the workers that crash one after another
 * under the same task. After two, the task is a suspect, and is started only while its job has the
 * cluster's one turn for suspects. The attempt keeps all its other work. When its suspects have
 * succeeded, it passes the turn on and nothing is held against it.
 *
 * <p>For example, a task kills w0, is retried on w1 and kills that too, so it is a suspect. But if
 * w0 and w1 are cut off together, w1 answers no ping before the retry, and the count stays at one.
 * It also stays at one if w1 announced its stop, or died under other tasks, or if the same process
 * of w0 has registered again by then.
 */
public final class PoisonJobDetector {
  private static final int SUSPECT = JobCrashHistory.DEATHS_BEFORE_ISOLATION;

  /** The cluster's turn for suspects, which the catalog gives out. Every call may block. */
  public interface Isolation {
    /** Waits for the turn. False if the job has ended instead, or is another coordinator's. */
    boolean await();

    /** Gives the turn up. On the job's last try, that fails it. */
    void reportCrash();

    void end();
  }

  private final Isolation isolation;

  /** Orders the calls to {@link #isolation}. Workers' answers never wait for it. */
  private final ReentrantLock turnLock = new ReentrantLock();

  /** For each task that has not succeeded since, the workers that have crashed under it in turn. */
  private final Map<TaskIdentity, List<WorkerDeath>> chains = new HashMap<>();

  /**
   * The crashes that ended the last attempt. Its tasks are cut anew, so all continue that chain.
   */
  private int inherited;

  /** How many turns the job has had, and whether it still has the latest. */
  private int turns;

  private boolean hasTurn;
  private boolean hasCrashedInTurn;

  public PoisonJobDetector(Isolation isolation) {
    this.isolation = isolation;
  }

  public ExecutionEngine watching(ExecutionEngine engine, Supplier<ClusterTopology> topologies) {
    return attempt -> new CrashReportingAttemptExecution(engine.open(attempt), this, topologies);
  }

  /**
   * What is known of some tasks as they are sent.
   *
   * @param chains of those that workers have crashed under
   * @param turn the one that they run in, or zero if none of them is a suspect
   */
  record Launch(Map<TaskIdentity, List<WorkerDeath>> chains, boolean followsCrash, int turn) {}

  /** Whether no crash is counted against any task, so that a launch need not name its tasks. */
  synchronized boolean isClear() {
    return chains.isEmpty() && inherited == 0;
  }

  /** Waits until these tasks may be sent, and ends the attempt if they never may. */
  Launch admit(Collection<TaskIdentity> tasks) {
    Map<TaskIdentity, List<WorkerDeath>> own = new HashMap<>();
    int crashes;
    synchronized (this) {
      tasks.stream().filter(chains::containsKey).forEach(task -> own.put(task, chains.get(task)));
      crashes = inherited + longestOf(own);
    }
    return new Launch(own, crashes > 0, crashes >= SUSPECT ? awaitTurn() : 0);
  }

  private int awaitTurn() {
    turnLock.lock();
    try {
      reportAnyCrash();
      if (!isolation.await()) {
        throw new WorkersUnavailableException(
            SqlState.SYSTEM_ERROR, "workers keep dying under this job");
      }
      synchronized (this) {
        turns += hasTurn ? 0 : 1;
        hasTurn = true;
        return turns;
      }
    } finally {
      turnLock.unlock();
    }
  }

  /** {@code longer} has the chain of each task of the launch, with this crash. */
  synchronized void noteCrash(Launch launch, Map<TaskIdentity, List<WorkerDeath>> longer) {
    longer.forEach(
        (task, chain) ->
            chains.merge(task, chain, (one, other) -> one.size() > other.size() ? one : other));
    hasCrashedInTurn |= hasTurn && launch.turn() == turns;
  }

  void noteSuccess(Set<TaskIdentity> tasks) {
    synchronized (this) {
      tasks.forEach(chains::remove);
      if (!isAcquitted()) {
        return;
      }
    }
    Thread.startVirtualThread(this::passTurnOnIfAcquitted);
  }

  private synchronized boolean isAcquitted() {
    return hasTurn && inherited + longestOf(chains) < SUSPECT;
  }

  /** Notes that the job has only its rows left to send, and lets the next suspect run. */
  public void acquit() {
    synchronized (this) {
      chains.clear();
      inherited = 0;
    }
    passTurnOnIfAcquitted();
  }

  private void passTurnOnIfAcquitted() {
    turnLock.lock();
    try {
      if (isAcquitted()) {
        isolation.end();
        dropTurn();
      }
    } finally {
      turnLock.unlock();
    }
  }

  /** Notes that an attempt has failed for lack of workers. */
  public void endAttempt() {
    turnLock.lock();
    try {
      reportAnyCrash();
      synchronized (this) {
        inherited = Math.min(inherited + longestOf(chains), SUSPECT);
        chains.clear();
      }
    } finally {
      turnLock.unlock();
    }
  }

  private void reportAnyCrash() {
    synchronized (this) {
      if (!hasCrashedInTurn) {
        return;
      }
    }
    isolation.reportCrash();
    dropTurn();
  }

  private synchronized void dropTurn() {
    hasTurn = false;
    hasCrashedInTurn = false;
  }

  private static int longestOf(Map<TaskIdentity, List<WorkerDeath>> chains) {
    return chains.values().stream().mapToInt(List::size).max().orElse(0);
  }
}
