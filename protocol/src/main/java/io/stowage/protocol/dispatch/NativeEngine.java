package io.stowage.protocol.dispatch;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.protocol.link.WorkerApiProvider;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Runs stages on the workers that hold the data, and keeps its attempts' leases there alive. */
public final class NativeEngine implements ExecutionEngine, AutoCloseable {
  private static final int RENEWALS_PER_LEASE = 4;

  private final WorkerApiProvider workers;
  private final ClusterLoad clusterLoad;
  private final Set<NativeAttemptExecution> executions = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("leases").factory());

  public NativeEngine(WorkerApiProvider workers) {
    this(workers, ClusterLoad.UNKNOWN);
  }

  public NativeEngine(WorkerApiProvider workers, ClusterLoad clusterLoad) {
    this.clusterLoad = clusterLoad;
    this.workers = workers;
    long period = WorkerApi.LEASE.toMillis() / RENEWALS_PER_LEASE;
    var _ = timer.scheduleWithFixedDelay(this::renewLeases, period, period, TimeUnit.MILLISECONDS);
  }

  @Override
  public AttemptExecution open(long attempt) {
    NativeAttemptExecution execution =
        new NativeAttemptExecution(attempt, workers, clusterLoad, executions::remove);
    executions.add(execution);
    return execution;
  }

  /**
   * Sends one message to each worker, however many attempts it takes part in. The attempts are
   * sorted, so that the messages are deterministic.
   */
  private void renewLeases() {
    Map<WorkerId, List<Long>> attempts = new TreeMap<>();
    for (NativeAttemptExecution execution : executions) {
      for (WorkerId worker : execution.involved()) {
        attempts.computeIfAbsent(worker, _ -> new ArrayList<>()).add(execution.attempt());
      }
    }
    attempts.forEach(
        (worker, numbers) -> {
          Collections.sort(numbers);
          var _ = workers.link(worker).renew(numbers);
        });
  }

  @Override
  public void close() {
    timer.shutdownNow();
    executions.forEach(NativeAttemptExecution::close);
  }
}
