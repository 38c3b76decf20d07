package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.ExchangeRelayPlan;
import io.stowage.coordinator.taskplanning.SliceLeaders;
import io.stowage.coordinator.taskplanning.TaskPlacement;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the stages of one attempt on the workers. A task that fails because of its worker is run
 * again on another worker that holds its data. A task output that is lost is never waited for: it
 * is recomputed when a later task needs it, and so are its own lost inputs, recursively. A broken
 * link loses nothing: {@link TaskRouter} has outputs forwarded round it.
 */
public final class TaskDispatcher {
  /**
   * Stages of relays, and those that forward outputs, have ids of their own, apart from the plan's.
   */
  private static final int FIRST_RELAY_ID = 1 << 21;

  /** A finished stage waits this long for the others, so that one new plan can follow them all. */
  private static final Duration WAVE_PATIENCE = Duration.ofSeconds(2);

  private final long attempt;
  private final AttemptExecution execution;
  private final AttemptDataTracker data;
  private final ExchangeRequestBudget requests;
  private final DispatchClock clock;
  private final DispatchListener listener;
  private final TaskMessageBuilder messages;
  private final TaskRouter router;
  private final StragglerDetector stragglers;
  private final TaskStealer stealer;
  private final Set<WorkerTaskBatch> running = new LinkedHashSet<>();

  /** For each task that forwards an output, the task that made the output. */
  private final Map<TaskExecution, TaskExecution> originals = new HashMap<>();

  /** Holds at most one entry for each running call. */
  private final BlockingQueue<DispatchEvent> ended = new LinkedBlockingQueue<>();

  private WorkersUnavailableException lastRefusal = WorkersUnavailableException.noWorker();

  /** The stages that have been started, and not yet been returned as finished. */
  private final List<StageExecution> wave = new ArrayList<>();

  private final Map<ExchangeRequestBudget.Claim, List<StageExecution>> claims = new HashMap<>();
  private int nextRelayId = FIRST_RELAY_ID;
  private TaskCounters relayed = TaskCounters.ZERO;
  private final Set<WorkerId> usedWorkers = new HashSet<>();
  private long repeatedBytes;
  private final SliceLeaders leaders;

  /** A dispatcher that numbers its tasks from {@code firstTask}. */
  public TaskDispatcher(
      long attempt,
      AttemptExecution execution,
      AttemptDataTracker data,
      ExchangeRequestBudget requests,
      DispatchClock clock,
      int firstTask,
      DispatchListener listener) {
    this.attempt = attempt;
    this.execution = execution;
    this.data = data;
    this.leaders =
        new SliceLeaders(data, worker -> execution.clusterLoad().tasksPerCore(worker), attempt);
    this.requests = requests;
    this.clock = clock;
    this.listener = listener;
    this.messages = new TaskMessageBuilder(attempt, data, firstTask);
    this.stealer = new TaskStealer(execution, data);
    this.router = new TaskRouter(data);
    this.stragglers = new StragglerDetector(attempt);
    data.avoid(execution.clusterLoad().recentlyUnreachable(data::incarnationOf));
  }

  /** Runs these stages concurrently until every task has reported. */
  public void run(List<StageExecution> stages, ExchangeRelayPlan.Limits limits)
      throws InterruptedException {
    start(stages, limits);
    try {
      complete(List.of(), _ -> true, () -> stages.stream().allMatch(StageExecution::isFinished));
    } finally {
      forget(stages);
    }
  }

  /** Adds stages to those that run whenever this dispatcher is called to wait. */
  public void start(List<StageExecution> stages, ExchangeRelayPlan.Limits limits)
      throws InterruptedException {
    ExchangeRelayPlan.Limits each =
        limits.sharedBy(stages.stream().mapToInt(stage -> stage.receivers().size()).sum());
    int coordinators = data.topology().liveCoordinators().size();
    var claim = requests.claim(limits.requestsOfAllJobs(coordinators));
    claims.put(claim, stages);
    List<StageExecution> relays =
        stages.stream().flatMap(stage -> relaysFor(stage, each, claim).stream()).toList();
    relays.forEach(data::add);
    complete(
        relays.stream().flatMap(stage -> stage.runs().stream()).toList(),
        TaskExecution::isReported);
    relayed =
        relays.stream()
            .flatMap(stage -> stage.reports().stream())
            .map(TaskReport::counters)
            .reduce(relayed, TaskCounters::plus);
    stages.forEach(data::add);
    wave.addAll(stages);
  }

  /** Waits until some of the started stages have finished, and returns those. The others run on. */
  public List<StageExecution> awaitStages() throws InterruptedException {
    complete(List.of(), _ -> true, () -> wave.stream().anyMatch(StageExecution::isFinished));
    long first = clock.nanos();
    complete(
        List.of(),
        _ -> true,
        () ->
            wave.stream().allMatch(StageExecution::isFinished)
                || clock.nanos() - first >= WAVE_PATIENCE.toNanos());
    List<StageExecution> finished = wave.stream().filter(StageExecution::isFinished).toList();
    forget(finished);
    return finished;
  }

  /** Gives up the stages that have not finished. */
  public void stop() {
    forget(List.copyOf(wave));
    List.copyOf(running).forEach(this::abandon);
  }

  private void forget(List<StageExecution> stages) {
    wave.removeAll(stages);
    for (var claim : List.copyOf(claims.entrySet())) {
      if (Collections.disjoint(claim.getValue(), wave)) {
        claim.getKey().close();
        claims.remove(claim.getKey());
      }
    }
  }

  /** Reroutes those exchanges of a stage that need relays, and returns a stage of them for each. */
  private List<StageExecution> relaysFor(
      StageExecution stage, ExchangeRelayPlan.Limits limits, ExchangeRequestBudget.Claim claim) {
    List<StageExecution> stages = new ArrayList<>();
    TaskPlacement taskPlacement = taskPlacement(attempt + nextRelayId);
    stage
        .receivers()
        .forEach(
            (node, receivers) -> {
              PhysicalPlan exchange = stage.plan().nodes().toList().get(node);
              List<TaskOutput> senders =
                  data.taskOutputs(((MaterializedScan) exchange.input().operator()).outputId());
              ExchangeRelayPlan.of(
                      exchange,
                      senders,
                      receivers.stream().map(TaskExecution::assignment).toList(),
                      limits,
                      claim::tryAdd,
                      taskPlacement)
                  .ifPresent(
                      relays -> stages.add(stage.reroute(node, receivers, relays, nextRelayId++)));
            });
    return stages;
  }

  /** Where the attempt's tasks should run, given the current state of the cluster. */
  public TaskPlacement taskPlacement() {
    return taskPlacement(attempt);
  }

  private TaskPlacement taskPlacement(long seed) {
    return new TaskPlacement(data.topology(), data.group(), leaders::of, seed);
  }

  /** Recomputes the lost task outputs of these finished stages. */
  public void recomputeLostOutputs(Collection<Integer> stageId) throws InterruptedException {
    data.refresh();
    complete(
        stageId.stream().flatMap(id -> data.stage(id).runs().stream()).toList(),
        run -> run.isAvailable(data));
  }

  /**
   * Gives up a worker that did not deliver a finished stage's output, and recomputes the lost
   * outputs from that position on.
   */
  public void replaceOutputs(StageExecution stage, int from, WorkerId holder)
      throws InterruptedException {
    data.refresh();
    giveUp(holder);
    complete(stage.runs().subList(from, stage.runs().size()), run -> run.isAvailable(data));
  }

  /** Frees a stage's output. If a later stage's output is lost, this one is recomputed too. */
  public void release(StageExecution stage) {
    execution.release(
        Stream.concat(
                stage.taskOutputs().stream(),
                stage.runs().stream().flatMap(run -> run.copies().stream()))
            .toList());
    stage.runs().forEach(TaskExecution::release);
  }

  /**
   * Retires the outputs that are not {@code needed}, if some worker holds over {@code bytes} of
   * one. Smaller ones are not worth the messages, and simply stay until the attempt ends.
   */
  public void retireAllBut(Set<Integer> needed, long bytes) {
    for (StageExecution stage : data.stages()) {
      if (!needed.contains(stage.id()) && stage.mostBytesOnOneWorker() > bytes) {
        execution.retire(stage.taskOutputs());
        execution.release(stage.runs().stream().flatMap(run -> run.copies().stream()).toList());
        stage.runs().forEach(TaskExecution::retire);
      }
    }
  }

  /** What the relays received. Those bytes are sent twice. */
  public TaskCounters relayed() {
    return relayed;
  }

  /** The shuffled bytes of tasks whose work had been done before. */
  public long repeatedBytes() {
    return repeatedBytes + data.inherited().wastedBytes();
  }

  /** How many tasks were started more than once, counting each repeat. */
  public int retries() {
    return data.stages().stream()
            .flatMap(stage -> stage.runs().stream())
            .mapToInt(run -> Math.max(0, run.launches() - 1))
            .sum()
        + data.inherited().wastedTasks();
  }

  /** How many workers were given a task. */
  public int workers() {
    return usedWorkers.size();
  }

  private void complete(List<TaskExecution> targets, Predicate<TaskExecution> isDone)
      throws InterruptedException {
    complete(targets, isDone, () -> targets.stream().allMatch(isDone));
  }

  /** Runs the targets, and the tasks of all started stages, until that is enough. */
  private void complete(
      List<TaskExecution> targets, Predicate<TaskExecution> isDone, BooleanSupplier isEnough)
      throws InterruptedException {
    try {
      boolean nothingNewToStart = false;
      long progressAt = clock.nanos();
      while (!isEnough.getAsBoolean()) {
        if (!nothingNewToStart || running.isEmpty()) {
          List<TaskExecution> wanted =
              Stream.concat(
                      targets.stream().filter(isDone.negate()),
                      wave.stream()
                          .flatMap(stage -> stage.runs().stream())
                          .filter(run -> !run.isReported()))
                  .toList();
          if (!launchNeeded(startable(wanted, run -> run.runners() == 0)) || running.isEmpty()) {
            nothingNewToStart = false;
            continue;
          }
        }
        for (TaskStealer.Theft theft : stealer.start(running, usedWorkers, clock.nanos())) {
          var _ = theft.answer().thenRun(() -> ended.add(theft));
        }
        Optional<DispatchEvent> call = clock.await(ended, StragglerDetector.SAMPLE_INTERVAL);
        stragglers.sample(running, execution.clusterLoad(), clock.nanos());
        nothingNewToStart = call.isPresent() ? receive(call.get()) : checkRunningTasks();
        if (clock.nanos() - progressAt >= StragglerDetector.SAMPLE_INTERVAL.toNanos()) {
          progressAt = clock.nanos();
          listener.tasksAdvanced(TaskProgress.of(attempt, wave, running, execution.clusterLoad()));
        }
      }
      data.links().poorCallers().forEach(this::reportCutOff);
    } catch (InterruptedException | RuntimeException | Error e) {
      stop();
      throw e;
    }
    boolean isOver = wave.stream().allMatch(StageExecution::isFinished);
    running.stream()
        .filter(batch -> isOver || batch.tasks().stream().allMatch(run -> run.isAvailable(data)))
        .toList()
        .forEach(this::abandon);
  }

  /**
   * The wanted tasks that can start now, plus the earlier tasks that must be run again before the
   * other wanted ones can start. Only those that are {@code idle} count.
   */
  private Set<TaskExecution> startable(List<TaskExecution> wanted, Predicate<TaskExecution> idle) {
    Set<TaskExecution> startable = new LinkedHashSet<>();
    Map<Integer, List<TaskExecution>> lostOf = new HashMap<>();
    Set<TaskExecution> seen = new HashSet<>(wanted);
    Deque<TaskExecution> open = new ArrayDeque<>(wanted);
    while (!open.isEmpty()) {
      TaskExecution run = open.poll();
      if (idle.test(run)) {
        List<TaskExecution> missing = missingInputs(run, lostOf);
        missing.stream().filter(seen::add).forEach(open::add);
        if (missing.isEmpty()) {
          startable.add(run);
        }
      }
    }
    return startable;
  }

  private List<TaskExecution> missingInputs(
      TaskExecution run, Map<Integer, List<TaskExecution>> lostOf) {
    List<TaskExecution> missing = new ArrayList<>();
    for (AssignedInput assignedInput : run.assignment().inputs().values()) {
      missing.addAll(
          assignedInput instanceof AssignedInput.AllSenders(int stageId)
              ? lostOf.computeIfAbsent(stageId, _ -> lost(data.producersOf(assignedInput)))
              : lost(data.producersOf(assignedInput)));
    }
    return missing;
  }

  private List<TaskExecution> lost(List<TaskExecution> runs) {
    return runs.stream().filter(run -> !run.isAvailable(data)).toList();
  }

  /**
   * Starts tasks that the attempt cannot do without. Returns false if it gave up a worker instead,
   * because no route leads to its outputs.
   */
  private boolean launchNeeded(Set<TaskExecution> runs) {
    Map<TaskExecution, TaskRouter.Route> routes = routesOf(runs);
    for (TaskExecution run : runs) {
      if (!routes.containsKey(run)) {
        Optional<WorkerId> holder = router.blockingHolder(run).filter(_ -> run.hasLaunchesLeft());
        if (holder.isEmpty()) {
          // The next attempt may be able to keep its data off the only worker that had it.
          run.soleDecliner().ifPresent(this::reportUnreachable);
          data.links().poorCallers().forEach(this::reportCutOff);
          throw lastRefusal;
        }
        giveUp(holder.get());
        return false;
      }
    }
    launch(routes);
    return true;
  }

  /** Leaves out the tasks that no worker can take. */
  private Map<TaskExecution, TaskRouter.Route> routesOf(Collection<TaskExecution> runs) {
    Map<WorkerId, Long> load = new HashMap<>();
    Map<TaskExecution, TaskRouter.Route> routes = new LinkedHashMap<>();
    for (TaskExecution run : runs) {
      if (run.hasLaunchesLeft()) {
        router
            .route(run, worker -> load.getOrDefault(worker, 0L))
            .ifPresent(
                route -> {
                  load.merge(route.worker(), 1L, Long::sum);
                  routes.put(run, route);
                });
      }
    }
    return routes;
  }

  /** Starts the tasks that can read their inputs, and forwards what the others need. */
  private void launch(Map<TaskExecution, TaskRouter.Route> routes) {
    Map<TaskExecution, WorkerId> ready = new LinkedHashMap<>();
    Map<StageExecution, List<TaskRouter.Forward>> forwards = new LinkedHashMap<>();
    Set<TaskExecution> underWay =
        running.stream()
            .flatMap(batch -> batch.tasks().stream())
            .flatMap(run -> Stream.ofNullable(originals.get(run)))
            .collect(Collectors.toCollection(HashSet::new));
    routes.forEach(
        (run, route) -> {
          if (route.forwards().isEmpty()) {
            ready.put(run, route.worker());
          }
          for (TaskRouter.Forward forward : route.forwards()) {
            run.awaitOn(route.worker());
            if (underWay.add(forward.output())) {
              forwards
                  .computeIfAbsent(forward.output().stage(), _ -> new ArrayList<>())
                  .add(forward);
            }
          }
        });
    forwards.forEach(
        (stage, own) -> {
          for (TaskExecution forwarder : stage.forwarding(own, nextRelayId++).runs()) {
            originals.put(forwarder, own.get(forwarder.index()).output());
            ready.put(forwarder, own.get(forwarder.index()).target());
          }
        });
    send(ready);
  }

  /** Sends one message for each stage, scheme and worker. */
  private void send(Map<TaskExecution, WorkerId> workers) {
    record Part(StageExecution stage, Optional<Scheme> cuts) {}
    TaskPlacement taskPlacement = taskPlacement();
    groups(workers.keySet(), run -> new Part(run.stage(), run.assignment().cuts()))
        .forEach(
            (part, runs) -> {
              Map<Integer, Integer> exchanges = TaskMessageBuilder.exchanges(runs);
              Stage common =
                  messages.stage(part.stage(), part.cuts(), exchanges, data::taskOutputs);
              groups(runs, run -> Objects.requireNonNull(workers.get(run)))
                  .forEach(
                      (worker, own) -> {
                        Stage stage =
                            data.links().countFrom(worker) == 0
                                ? common
                                : messages.stage(
                                    part.stage(), part.cuts(), exchanges, data.outputsFor(worker));
                        send(stage, worker, own, taskPlacement);
                      });
            });
  }

  private static <K> Map<K, List<TaskExecution>> groups(
      Collection<TaskExecution> runs, Function<TaskExecution, K> key) {
    return runs.stream()
        .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
  }

  private void send(
      Stage stage, WorkerId worker, List<TaskExecution> runs, TaskPlacement taskPlacement) {
    Function<Task, Optional<InheritedTasks.Entry>> former = data.inherited().of(stage);
    List<Task> tasks = new ArrayList<>();
    SequencedMap<Integer, TaskExecution> byId = new LinkedHashMap<>();
    for (TaskExecution run : runs) {
      Task task = messages.task(run, worker, taskPlacement);
      if (run.launches() == 0 && !run.stage().onlyForwards()) {
        former.apply(task).ifPresent(run::inherit);
        if (run.isReported()) {
          usedWorkers.add(run.output().worker());
          continue;
        }
      }
      run.started(worker);
      tasks.add(task);
      byId.put(task.id(), run);
    }
    if (tasks.isEmpty()) {
      return;
    }
    WorkerTaskBatch batch =
        new WorkerTaskBatch(worker, byId, clock.nanos(), execution.run(stage, tasks));
    running.add(batch);
    usedWorkers.add(worker);
    var _ = batch.outcomes().whenComplete((_, _) -> ended.add(batch));
  }

  /** Records a worker's answer. Returns true if it makes no further task ready to start. */
  private boolean receive(DispatchEvent event) {
    return switch (event) {
      case WorkerTaskBatch batch -> receiveOutcomes(batch);
      case TaskStealer.Theft theft -> {
        repeatedBytes += stealer.finish(theft, running.contains(theft.batch()));
        yield theft.answer().join().tasks().isEmpty();
      }
    };
  }

  private boolean receiveOutcomes(WorkerTaskBatch batch) {
    if (!running.remove(batch)) {
      return true;
    }
    stragglers.ended(batch, clock.nanos());
    boolean nothingNewToStart = true;
    for (var answer : batch.outcomesByTask().entrySet()) {
      TaskExecution run = answer.getKey();
      run.ended(batch.worker());
      nothingNewToStart &=
          !run.isReported()
              && !originals.containsKey(run)
              && answer.getValue() instanceof TaskOutcome.Done;
      switch (answer.getValue()) {
        case TaskOutcome.Done(TaskReport report) -> accept(run, report, batch.worker());
        case TaskOutcome.Failed(TaskFault fault) -> handleFault(fault, run, batch.worker());
      }
    }
    return nothingNewToStart;
  }

  private void accept(TaskExecution run, TaskReport report, WorkerId worker) {
    TaskExecution original = originals.get(run);
    if (run.isReported() || run.launches() > 1 || original != null) {
      repeatedBytes += report.counters().shuffledBytes();
    }
    if (original != null) {
      original.addCopy(report, worker);
    } else if (!run.isReported() || (!run.isAvailable(data) && report.files().isEmpty())) {
      run.accept(report, worker);
    }
  }

  private void handleFault(TaskFault fault, TaskExecution run, WorkerId worker) {
    switch (fault) {
      case TaskFault.WorkerLost(WorkerId culprit) when culprit.equals(worker) -> giveUp(worker);
      case TaskFault.WorkerLost(WorkerId holder) -> {
        run.metBrokenLink(worker, holder);
        data.links().add(worker, holder, originals.containsKey(run));
        listener.tasksRepeated("%s could not fetch rows from %s".formatted(worker, holder));
        if (data.links().isUnreachable(holder)) {
          giveUp(holder);
        }
      }
      case TaskFault.OutputDropped(WorkerId holder, int task) -> data.markDropped(holder, task);
      case TaskFault.Surrendered _ -> run.surrenderedBy(worker);
      case TaskFault.BadReplica(FileId file, String reason) -> {
        data.markDamaged(file, worker);
        listener.tasksRepeated("%s has a bad copy of a file: %s".formatted(worker, reason));
        lastRefusal = new WorkersUnavailableException(SqlState.DATA_CORRUPTED, reason);
      }
      case TaskFault.Declined(SqlState state, String reason) -> {
        run.declinedBy(worker);
        refuseCopy(run, worker);
        listener.tasksRepeated("%s declined them: %s".formatted(worker, reason));
        lastRefusal = new WorkersUnavailableException(state, reason);
      }
      case TaskFault.JobError(SqlState state, String message) ->
          throw new StowageException(state, message);
    }
  }

  /** If the task forwards an output, that output is not sent to this worker again. */
  private void refuseCopy(TaskExecution run, WorkerId worker) {
    Optional.ofNullable(originals.get(run)).ifPresent(original -> original.copyRefusedBy(worker));
  }

  /** The worker is not used again in this attempt, and its outputs are lost. */
  private void giveUp(WorkerId worker) {
    if (data.markLost(worker)) {
      reportCutOff(worker);
    }
    listener.tasksRepeated("%s did not answer, or has lost its task outputs".formatted(worker));
  }

  private void reportCutOff(WorkerId worker) {
    execution
        .clusterLoad()
        .reportCutOff(worker, data.incarnationOf(worker), attempt, data.links().around(worker));
  }

  private void reportUnreachable(WorkerId worker) {
    execution.clusterLoad().reportUnreachable(worker, data.incarnationOf(worker), attempt);
  }

  private void abandon(WorkerTaskBatch batch) {
    running.remove(batch);
    batch.outcomes().cancel(true);
    batch.tasks().forEach(run -> run.ended(batch.worker()));
  }

  /**
   * Called while no batch finishes. Abandons the batches of dead workers, and starts speculative
   * tasks for stragglers.
   */
  private boolean checkRunningTasks() {
    data.refresh();
    for (WorkerTaskBatch batch : List.copyOf(running)) {
      if (!data.isUsable(batch.worker())) {
        listener.tasksRepeated("%s is down, or has restarted".formatted(batch.worker()));
        abandon(batch);
      } else if (stragglers.isHung(batch) && originals.containsKey(batch.tasks().getFirst())) {
        batch.tasks().forEach(run -> refuseCopy(run, batch.worker()));
        abandon(batch);
      }
    }
    List<WorkerTaskBatch> slow = stragglers.findStragglers(running);
    slow.forEach(
        batch ->
            listener.tasksRepeated(
                "%s is much slower than the other workers".formatted(batch.worker())));
    Map<TaskExecution, TaskRouter.Route> routes = routesOf(repeatable(slow));
    // Mere slowness is not worth moving rows that the plan reads in place.
    routes.values().removeIf(route -> !route.forwards().isEmpty());
    launch(routes);

    List<WorkerTaskBatch> hung = running.stream().filter(stragglers::isHung).toList();
    for (WorkerTaskBatch batch : hung) {
      listener.tasksRepeated("%s makes no progress".formatted(batch.worker()));
      reportUnreachable(batch.worker());
    }
    List<TaskExecution> stuck = hung.stream().flatMap(batch -> batch.tasks().stream()).toList();
    launch(
        routesOf(
            startable(
                stuck.stream().filter(run -> !run.isAvailable(data)).distinct().toList(),
                run -> run.runners() == Collections.frequency(stuck, run))));
    hung.forEach(this::requireNoInputOfItsOwn);
    return false;
  }

  /**
   * A chunk of a COPY has one holder, and so may the files that a compaction has chosen to merge.
   * Only another attempt can go round that worker. It must leave it out, which takes two reports.
   */
  private void requireNoInputOfItsOwn(WorkerTaskBatch hung) {
    if (hung.tasks().stream()
        .filter(run -> !run.isAvailable(data) && run.runners() == 1)
        .flatMap(run -> run.assignment().inputs().values().stream())
        .anyMatch(
            input ->
                input instanceof AssignedInput.Files own
                    && (own.files().stream().anyMatch(file -> file.id().attempt() == attempt)
                        || areOnlyTogetherOn(hung.worker(), own.files())))) {
      WorkerId worker = hung.worker();
      execution.clusterLoad().reportUnreachable(worker, data.incarnationOf(worker), -attempt);
      throw new WorkersUnavailableException(
          SqlState.INSUFFICIENT_RESOURCES,
          "%s makes no progress with its part of the input; check its disk".formatted(worker));
    }
  }

  /** Whether other workers can read each of the files, but none of them can read all. */
  private boolean areOnlyTogetherOn(WorkerId worker, List<DataFile> files) {
    List<WorkerId> others = data.usableWorkers().stream().filter(it -> !it.equals(worker)).toList();
    return !files.isEmpty()
        && files.stream().noneMatch(file -> Collections.disjoint(file.readers(), others))
        && others.stream()
            .noneMatch(other -> files.stream().allMatch(file -> file.readers().contains(other)));
  }

  private List<TaskExecution> repeatable(List<WorkerTaskBatch> batches) {
    Map<Integer, List<TaskExecution>> lostOf = new HashMap<>();
    return batches.stream()
        .flatMap(batch -> batch.tasks().stream())
        .filter(run -> run.runners() == 1 && !originals.containsKey(run))
        .filter(run -> !run.isAvailable(data) && missingInputs(run, lostOf).isEmpty())
        .toList();
  }
}
