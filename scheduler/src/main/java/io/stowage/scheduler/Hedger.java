package io.stowage.scheduler;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds second runs that are expected to deliver well before the first: of tasks that have started
 * on a slow worker, and of tasks whose outputs a lagging worker is slow to send.
 */
final class Hedger<T> {
  /** A batch is late for no known reason after this, and so many times its expected time. */
  private static final long GRACE = Duration.ofSeconds(1).toNanos();

  private static final int TIMES_EXPECTED = 3;

  /** A hedge must be expected to win by this factor, and by this time. */
  private static final double SAFETY = 1.5;

  private static final long LEAST_GAIN = Duration.ofMillis(250).toNanos();

  /** What each task in a core's queue is taken to delay a hedge. */
  private static final long QUEUED_TASK = Duration.ofSeconds(1).toNanos();

  /** Second runs of some tasks of one part of a stage. */
  record Hedge<T>(WorkerAgenda<T> helper, List<TaskNode<T>> tasks) {}

  private final Facts<T> facts;
  private final Fleet<T> fleet;
  private final Demand<T> demand;

  Hedger(Facts<T> facts, Fleet<T> fleet, Demand<T> demand) {
    this.facts = facts;
    this.fleet = fleet;
    this.demand = demand;
  }

  /** A worker answers for a whole batch, so either all its tasks are hedged, or none. */
  List<Hedge<T>> ofRun(Batch<T> batch, long now) {
    double left = timeLeft(batch, now);
    if (left <= LEAST_GAIN || batch.reason() != Batch.Reason.NEEDED) {
      return List.of();
    }
    List<TaskNode<T>> tasks = batch.nodes.stream().filter(it -> !it.output.isReadable()).toList();
    return tasks.stream().allMatch(task -> task.runs.size() == 1)
        ? spread(tasks, Optional.of(batch), (left - LEAST_GAIN) / SAFETY, now)
        : List.of();
  }

  /**
   * By its worker's speed, or else by how late it is. Zero if nothing says that another worker
   * would do better, as when it is late because it is large.
   */
  private double timeLeft(Batch<T> batch, long now) {
    WorkerAgenda<T> agenda = batch.agenda;
    if (!batch.stage.isMostlyDone() || batch.size() == 0) {
      return 0;
    }
    // A repeat would fetch its input again, over links that are full already.
    if (!batch.isLongStalled() && facts.isLimitedByLink(batch.first(), agenda.worker)) {
      return 0;
    }
    double planned = agenda.plannedTimeThrough(batch);
    double typical = planned * Math.min(1, agenda.condition.speed());
    if (batch.doubtfulTime() > GRACE + TIMES_EXPECTED * typical) {
      return Math.max(batch.doubtfulTime() - typical, planned - (double) agenda.served(now));
    }
    // Most others have had their input, so a lagging worker that still waits is itself to blame.
    if (batch.isWaiting() && !agenda.condition.isLagging()) {
      return 0;
    }
    double left = planned - (double) agenda.served(now);
    // A lagging worker whose time is up is probably slower than it was thought to be.
    double bySpeed =
        Math.min(
            agenda.condition.isLagging() ? Math.max(left, planned / 2) : left, planned - typical);
    // Other jobs are expected to take as much again as they have delayed it.
    return Math.max(
        bySpeed, Math.min(batch.crowdedTime(), (double) agenda.served(now) - batch.time()));
  }

  /**
   * Nobody knows how long a lagging sender will take. So its outputs are made again once a reader
   * has waited for as long as that would take, which at most doubles the shorter of the two waits.
   */
  List<Hedge<T>> ofInputs(Batch<T> reader, long now) {
    List<Hedge<T>> hedges = new ArrayList<>();
    Map<List<Object>, List<TaskNode<T>>> byPart = new LinkedHashMap<>();
    for (TaskNode<T> producer : reader.awaited.keySet()) {
      if (producer.output == TaskNode.Output.LAGGING
          && producer.runs.isEmpty()
          && !facts.isPinned(producer.subject)) {
        byPart
            .computeIfAbsent(List.of(producer.stage, producer.part), _ -> new ArrayList<>())
            .add(producer);
      }
    }
    for (List<TaskNode<T>> tasks : byPart.values()) {
      long since =
          tasks.stream().mapToLong(it -> reader.awaited.getOrDefault(it, now)).min().orElse(now);
      hedges.addAll(spread(tasks, Optional.empty(), (double) (now - since), now));
    }
    return hedges;
  }

  /** Gives each task to the helper that would end it first. Empty unless all end in time. */
  private List<Hedge<T>> spread(
      Collection<TaskNode<T>> tasks, Optional<Batch<T>> slow, double limit, long now) {
    // A copy of a task that has stalled is worth any wait.
    long queuedTask = slow.filter(Batch::isStalled).isPresent() ? 0 : QUEUED_TASK;
    Map<WorkerAgenda<T>, List<TaskNode<T>>> given = new LinkedHashMap<>();
    for (TaskNode<T> task : tasks) {
      if (!facts.mayHedge(task.subject) || !demand.hasAllInputs(task)) {
        return List.of();
      }
      record Offer<T>(WorkerAgenda<T> helper, double time) {}
      Optional<Offer<T>> best =
          fleet.helpersFor(task, slow.map(it -> it.agenda).orElse(null), now).stream()
              .map(
                  helper -> {
                    int count = 1 + given.getOrDefault(helper, List.of()).size();
                    double wait = Math.max(0, helper.condition.queue() - 1) * (double) queuedTask;
                    // Readers that wait for their input leave their cores free.
                    double time =
                        slow.isPresent()
                            ? helper.timeToEnd(task, count * task.time(), now)
                            : Math.ceilDiv(count, helper.cores()) * task.time() / helper.pace();
                    return new Offer<>(helper, wait + time);
                  })
              .min(Comparator.comparingDouble(Offer::time))
              .filter(offer -> offer.time() < limit);
      if (best.isEmpty()) {
        return List.of();
      }
      given.computeIfAbsent(best.get().helper(), _ -> new ArrayList<>()).add(task);
    }
    return given.entrySet().stream().map(it -> new Hedge<>(it.getKey(), it.getValue())).toList();
  }
}
