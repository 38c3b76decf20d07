package io.stowage.coordinator.dispatch;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.ClusterLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Finds the task batches that have taken so much longer than the others of their stage that a
 * speculative copy is worth starting. Time in which a batch may have been waiting for the network
 * does not count, because a second copy would move the same bytes over the same links.
 *
 * <p>It also finds the batches that hang, as on a failing disk, whatever the others of their stage
 * have done.
 */
final class StragglerDetector {
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
  private static final Duration GRACE = Duration.ofSeconds(1);
  private static final Duration HUNG = Duration.ofMinutes(1);
  private static final int TIMES_THE_MEDIAN = 3;
  private static final int ALWAYS_FEW = 4;
  private static final int ENDED_FOR_EACH_STRAGGLER = 20;

  private final long attempt;
  private final Map<StageExecution, Map<WorkerId, Long>> durations = new HashMap<>();
  private Map<WorkerTaskBatch, Long> computingNanos = Map.of();
  private Map<WorkerTaskBatch, Long> diskWaitNanos = Map.of();
  private OptionalLong sampledAt = OptionalLong.empty();

  /** For how long each batch has now made no progress. */
  private Map<WorkerTaskBatch, Long> stalledNanos = Map.of();

  StragglerDetector(long attempt) {
    this.attempt = attempt;
  }

  /** Adds the time since the last sample to the calls that are not waiting for the network. */
  void sample(Collection<WorkerTaskBatch> running, ClusterLoad load, long now) {
    if (sampledAt.isPresent() && now - sampledAt.getAsLong() < SAMPLE_INTERVAL.toNanos()) {
      return;
    }
    Map<WorkerTaskBatch, Long> updated = new HashMap<>();
    Map<WorkerTaskBatch, Long> stalled = new HashMap<>();
    Map<WorkerTaskBatch, Long> waited = new HashMap<>();
    for (WorkerTaskBatch batch : running) {
      long elapsed = Math.min(now - sampledAt.orElse(now), now - batch.startedAt());
      long added = mayWaitForNetwork(batch, load, now) ? 0 : elapsed;
      updated.put(batch, computingNanos.getOrDefault(batch, 0L) + added);
      waited.put(batch, diskWaitOf(batch, load));
      if (isStalled(batch, load)) {
        stalled.put(batch, stalledNanos.getOrDefault(batch, 0L) + elapsed);
      }
    }
    stalledNanos = stalled;
    diskWaitNanos = waited;
    computingNanos = updated;
    sampledAt = OptionalLong.of(now);
  }

  /** A busy disk is no reason to read the same bytes from another, unless it has stopped. */
  private long diskWaitOf(WorkerTaskBatch batch, ClusterLoad load) {
    return load.activity(batch.worker()).stages().stream()
        .filter(
            stage ->
                stage.attempt() == attempt
                    && stage.stage() == batch.stage().id()
                    && !stage.stalled())
        .mapToLong(stage -> TimeUnit.MILLISECONDS.toNanos(stage.diskWaitMillis()))
        .sum();
  }

  boolean isHung(WorkerTaskBatch batch) {
    return stalledNanos.getOrDefault(batch, 0L) >= HUNG.toNanos();
  }

  /** Tasks that are computed, and whose network is idle, can only be waiting for a disk to sync. */
  private boolean isStalled(WorkerTaskBatch batch, ClusterLoad load) {
    return load.activity(batch.worker()).stages().stream()
        .filter(stage -> stage.attempt() == attempt && stage.stage() == batch.stage().id())
        .anyMatch(
            stage ->
                stage.stalled()
                    || (stage.computedTasks() == batch.tasks().size()
                        && !load.networkMayDelay(batch.worker())));
  }

  void ended(WorkerTaskBatch batch, long now) {
    durations
        .computeIfAbsent(batch.stage(), _ -> new HashMap<>())
        .merge(batch.worker(), now - batch.startedAt(), Long::sum);
  }

  List<WorkerTaskBatch> findStragglers(Collection<WorkerTaskBatch> running) {
    List<WorkerTaskBatch> late = new ArrayList<>();
    running.stream()
        .collect(
            Collectors.groupingBy(WorkerTaskBatch::stage, LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (stage, calls) -> {
              List<Long> ended =
                  durations.getOrDefault(stage, Map.of()).values().stream().sorted().toList();
              if (areFew(calls.size(), ended.size())) {
                long limit = GRACE.toNanos() + TIMES_THE_MEDIAN * ended.get(ended.size() / 2);
                calls.stream()
                    .filter(
                        batch ->
                            computingNanos.getOrDefault(batch, 0L)
                                    - diskWaitNanos.getOrDefault(batch, 0L)
                                > limit)
                    .forEach(late::add);
              }
            });
    return late;
  }

  /**
   * Whether a second copy of a straggler is likely to end first. On a busy cluster a batch is
   * mostly late because it waits behind other jobs, as its copy would on any worker that is as
   * busy.
   */
  boolean mayBeOvertakenBy(WorkerTaskBatch slow, WorkerId other, ClusterLoad load) {
    double queue = load.tasksPerCore(other);
    return stalledNanos.containsKey(slow)
        || queue < 1
        || TIMES_THE_MEDIAN * queue < load.tasksPerCore(slow.worker());
  }

  /** A worker that is not computing is waiting for a message, unless its disk hangs. */
  private static boolean mayWaitForNetwork(WorkerTaskBatch batch, ClusterLoad load, long now) {
    WorkerId worker = batch.worker();
    boolean usesNetwork = batch.stage().usesNetwork();
    if (usesNetwork && load.networkMayDelay(worker)) {
      return true;
    }
    return now - batch.startedAt() < HUNG.toNanos()
        && (!load.isComputing(worker) || (usesNetwork && load.isTransferring(worker)));
  }

  /**
   * When many batches are late the cluster is busy, and speculative tasks would only make it
   * busier.
   */
  private static boolean areFew(int running, int ended) {
    return running <= ended && running <= Math.max(ALWAYS_FEW, ended / ENDED_FOR_EACH_STRAGGLER);
  }
}
