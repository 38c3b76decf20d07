package io.stowage.coordinator.dispatch;

import com.google.common.collect.Maps;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Calls a worker from which a task could not fetch, before anything is concluded from that failure.
 * If the worker answers, the link is broken. If it has ended, no link is, and no output need be
 * forwarded. Its readers usually find that out before the cluster does.
 */
final class HolderProbes {
  private final AttemptExecution execution;
  private final AttemptDataTracker data;
  private final Map<WorkerId, CompletableFuture<Boolean>> latest = new HashMap<>();
  private final Map<WorkerTaskBatch, Map<WorkerId, CompletableFuture<Boolean>>> ofBatch =
      new LinkedHashMap<>();

  HolderProbes(AttemptExecution execution, AttemptDataTracker data) {
    this.execution = execution;
    this.data = data;
  }

  /**
   * The holders that a batch could not reach, and that have ended. Empty while some have yet to
   * answer or to fall silent.
   *
   * @param onAnswer is run whenever one answers
   */
  Optional<List<WorkerId>> endedHolders(WorkerTaskBatch batch, Runnable onAnswer) {
    Map<WorkerId, CompletableFuture<Boolean>> probes =
        ofBatch.computeIfAbsent(batch, _ -> new TreeMap<>());
    for (TaskOutcome outcome : batch.outcomesByTask().values()) {
      if (outcome instanceof TaskOutcome.Failed(TaskFault.WorkerLost(WorkerId holder))
          && !holder.equals(batch.worker())) {
        if (data.workers().wasAbsentSince(holder, batch.epoch())) {
          probes.remove(holder);
        } else if (!probes.containsKey(holder)) {
          probes.put(holder, probe(holder, onAnswer));
        }
      }
    }
    if (!probes.values().stream().allMatch(CompletableFuture::isDone)) {
      return Optional.empty();
    }
    forget(batch);
    return Optional.of(List.copyOf(Maps.filterValues(probes, probe -> !probe.join()).keySet()));
  }

  private CompletableFuture<Boolean> probe(WorkerId holder, Runnable onAnswer) {
    CompletableFuture<Boolean> probe =
        latest.compute(
            holder, (_, last) -> last == null || last.isDone() ? execution.ping(holder) : last);
    var _ = probe.thenRun(onAnswer);
    return probe;
  }

  /** The batches that wait for some holder. */
  List<WorkerTaskBatch> held() {
    return List.copyOf(ofBatch.keySet());
  }

  void forget(WorkerTaskBatch batch) {
    ofBatch.remove(batch);
  }
}
