package io.stowage.coordinator.dispatch;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.SurrenderedTasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves tasks that have not started to workers that have nothing of the job left to do. Each worker
 * is sent all its tasks at once, so a stage that runs evenly costs no further message.
 *
 * <p>Say that A, B and C each have eight tasks, and that A runs at a third of their speed. When B
 * and C have ended, A is at its third. They hold its files too, so each asks for A's last task,
 * runs it and asks again. All end after 11 tasks' time, and not 24. The same spreads the tasks of a
 * lost worker, and lets a job on few workers use the other holders of its files.
 */
final class TaskStealer {
  /** A batch that ends sooner is not worth the messages. */
  private static final Duration LEAST_AGE = Duration.ofMillis(400);

  /** How many workers, beside its preferred ones, may take a task that any worker could run. */
  private static final int FURTHER_WORKERS = 2;

  /** A worker that has had no part in the job counts as idle with fewer tasks for each core. */
  private static final double IDLE_TASKS_PER_CORE = 1;

  /** A request that a batch's worker give some tasks up for the thief. */
  record Theft(WorkerTaskBatch batch, WorkerId thief, CompletableFuture<SurrenderedTasks> answer)
      implements DispatchEvent {}

  private final AttemptExecution execution;
  private final AttemptDataTracker data;
  private final Map<WorkerId, WorkerTaskBatch> asking = new HashMap<>();

  /**
   * For each batch, the workers that may yet get something of it, with the tasks that each can run.
   */
  private final Map<WorkerTaskBatch, Map<WorkerId, List<Integer>>> offers = new HashMap<>();

  /**
   * When each batch is offered afresh. A worker keeps a task whose input has not yet arrived, so
   * its refusal is not final.
   */
  private final Map<WorkerTaskBatch, Long> renewals = new HashMap<>();

  TaskStealer(AttemptExecution execution, AttemptDataTracker data) {
    this.execution = execution;
    this.data = data;
  }

  /** Asks on behalf of each idle worker that could help. The largest batch is asked first. */
  List<Theft> start(Set<WorkerTaskBatch> running, Set<WorkerId> used, long now) {
    List<WorkerTaskBatch> victims =
        running.stream()
            .filter(batch -> isWorthAsking(batch, now))
            .sorted(Comparator.comparingInt(batch -> -batch.tasksById().size()))
            .toList();
    if (victims.isEmpty()) {
      return List.of();
    }
    offers.keySet().retainAll(running);
    renewals.keySet().retainAll(running);
    asking.values().removeIf(batch -> !running.contains(batch) || data.isSilent(batch.worker()));
    Set<WorkerId> busy = running.stream().map(WorkerTaskBatch::worker).collect(Collectors.toSet());
    List<Theft> thefts = new ArrayList<>();
    for (WorkerTaskBatch batch : victims) {
      if (now - renewals.getOrDefault(batch, now) >= 0) {
        offers.remove(batch);
        renewals.put(batch, now + Math.max(LEAST_AGE.toNanos(), (now - batch.startedAt()) / 2));
      }
      offers
          .computeIfAbsent(batch, this::offersOf)
          .forEach(
              (thief, tasks) -> {
                if (!busy.contains(thief)
                    && !asking.containsKey(thief)
                    && data.takesTasks(thief)
                    && (used.contains(thief)
                        || execution.clusterLoad().tasksPerCore(thief) < IDLE_TASKS_PER_CORE)
                    && !isLimitedByLink(batch, thief)
                    && !isLimitedByLink(batch, batch.worker())
                    && batch.stage().tryMoveMore(broadcastBytes(batch.stage()))) {
                  asking.put(thief, batch);
                  thefts.add(
                      new Theft(
                          batch,
                          thief,
                          execution.surrender(batch.worker(), tasks, coresOf(thief))));
                }
              });
    }
    return thefts;
  }

  /** Leaves the surrendered tasks waiting for their thief. Returns the bytes fetched in vain. */
  long finish(Theft theft, boolean batchIsRunning) {
    WorkerTaskBatch batch = theft.batch();
    SurrenderedTasks given = theft.answer().join();
    asking.remove(theft.thief(), batch);
    if (given.tasks().isEmpty()) {
      Optional.ofNullable(offers.get(batch)).ifPresent(open -> open.remove(theft.thief()));
    } else if (batchIsRunning) {
      given.tasks().stream()
          .flatMap(id -> batch.remove(id).stream())
          .forEach(
              run -> {
                run.surrenderedBy(batch.worker());
                run.awaitOn(theft.thief());
              });
    }
    return given.fetchedBytes();
  }

  /** Tasks that are repeated keep the whole job waiting, so they are spread at once. */
  private boolean isWorthAsking(WorkerTaskBatch batch, long now) {
    return batch.tasksById().size() > coresOf(batch.worker())
        && data.answers(batch.worker())
        && !batch.stage().onlyForwards()
        && (batch.stage().isFinished()
            || (now - batch.startedAt() >= LEAST_AGE.toNanos()
                && !batch.stage().isJoinedInPlace()));
  }

  private Map<WorkerId, List<Integer>> offersOf(WorkerTaskBatch batch) {
    Map<WorkerId, List<Integer>> byThief = new TreeMap<>();
    List<RegisteredWorker> up = data.topology().up();
    batch.tasksById().entrySet().stream()
        .skip(coresOf(batch.worker()))
        .forEach(
            task ->
                eligibleFor(task.getValue(), up)
                    .distinct()
                    .filter(task.getValue()::mayTry)
                    .forEach(
                        thief ->
                            byThief
                                .computeIfAbsent(thief, _ -> new ArrayList<>())
                                .add(task.getKey())));
    return byThief;
  }

  private Stream<WorkerId> eligibleFor(TaskExecution run, List<RegisteredWorker> up) {
    Collection<AssignedInput> inputs = run.assignment().inputs().values();
    if (up.isEmpty() || run.assignment().readsAlignedOutputs()) {
      return Stream.empty();
    }
    return AssignedInput.eligibleWorkers(inputs, data)
        .map(List::stream)
        .orElseGet(
            () ->
                Stream.concat(
                    run.assignment().preferred().stream(),
                    new SplittableRandom(run.index())
                        .ints(FURTHER_WORKERS, 0, up.size())
                        .mapToObj(i -> up.get(i).id())));
  }

  private boolean isLimitedByLink(WorkerTaskBatch batch, WorkerId worker) {
    return batch.stage().usesNetwork()
        && (execution.clusterLoad().networkMayDelay(worker) || data.links().countFrom(worker) > 0);
  }

  /** Each message fetches the broadcasts anew. */
  private long broadcastBytes(StageExecution stage) {
    return stage
        .plan()
        .nodes()
        .filter(node -> node.operator() instanceof Exchange(ExchangeKind.Broadcast _))
        .mapToLong(
            node ->
                data.stage(((MaterializedScan) node.input().operator()).outputId())
                    .output()
                    .bytes())
        .sum();
  }

  private int coresOf(WorkerId worker) {
    return data.topology().worker(worker).map(it -> it.spec().cores()).orElse(1);
  }
}
