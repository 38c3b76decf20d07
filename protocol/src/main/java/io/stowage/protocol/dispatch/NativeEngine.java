package io.stowage.protocol.dispatch;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.engine.Engine;
import io.stowage.protocol.engine.Execution;
import io.stowage.protocol.link.WorkerLink;
import io.stowage.protocol.link.Workers;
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
public final class NativeEngine implements Engine, AutoCloseable {
  private static final int RENEWALS_PER_LEASE = 4;

  private final Workers workers;
  private final ClusterLoad clusterLoad;
  private final Set<NativeExecution> executions = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("leases").factory());

  public NativeEngine(Workers workers) {
    this(workers, ClusterLoad.UNKNOWN);
  }

  public NativeEngine(Workers workers, ClusterLoad clusterLoad) {
    this.clusterLoad = clusterLoad;
    this.workers = workers;
    long period = WorkerLink.LEASE.toMillis() / RENEWALS_PER_LEASE;
    var _ = timer.scheduleWithFixedDelay(this::renewLeases, period, period, TimeUnit.MILLISECONDS);
  }

  @Override
  public Execution open(long attempt) {
    NativeExecution execution =
        new NativeExecution(attempt, workers, clusterLoad, executions::remove);
    executions.add(execution);
    return execution;
  }

  /**
   * Sends one message to each worker, however many attempts it takes part in. The attempts are
   * sorted, so that the messages are deterministic.
   */
  private void renewLeases() {
    Map<WorkerId, List<Long>> attempts = new TreeMap<>();
    for (NativeExecution execution : executions) {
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
    executions.forEach(NativeExecution::close);
  }
}
