package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.taskplanning.ExchangeRelayPlan;
import io.stowage.coordinator.taskplanning.SliceLeaders;
import io.stowage.coordinator.taskplanning.TaskPlacement;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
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
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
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
  private final LostInputFinder inputs;
  private final TaskFaultHandler faults;
  private final StragglerDetector stragglers;
  private final TaskStealer stealer;
  private final Set<WorkerTaskBatch> running = new LinkedHashSet<>();

  /** For each task that forwards an output, the task that made the output. */
  private final Map<TaskExecution, TaskExecution> originals = new HashMap<>();

  /** Holds at most one entry for each running call. */
  private final BlockingQueue<DispatchEvent> ended = new LinkedBlockingQueue<>();

  /** The stages that have been started, and not yet been returned as finished. */
  private final List<StageExecution> wave = new ArrayList<>();

  private final Map<ExchangeRequestBudget.Claim, List<StageExecution>> claims = new HashMap<>();
  private int nextRelayId = FIRST_RELAY_ID;
  private TaskCounters relayed = TaskCounters.ZERO;
  private final Set<WorkerId> usedWorkers = new HashSet<>();
  private long repeatedBytes;
  private int retriesOfDiscardedStages;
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
    this.inputs = new LostInputFinder(data);
    this.faults = new TaskFaultHandler(attempt, execution, data, listener, originals);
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

  /**
   * Stops a started stage. Returns the one without tasks, and so without rows, that takes its
   * place.
   */
  public StageExecution replaceByEmpty(StageExecution stage) throws InterruptedException {
    forget(List.of(stage));
    running.stream()
        .filter(batch -> batch.tasks().stream().anyMatch(run -> run.stage().equals(stage)))
        .toList()
        .forEach(this::abandon);
    var empty = new StageExecution(stage.id(), stage.plan(), stage.sampling(), List.of());
    start(List.of(empty), ExchangeRelayPlan.Limits.NONE);
    return empty;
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
   * Recomputes a finished stage's lost outputs, from the position of one that was not delivered.
   * Its worker is given up, unless a restart explains the loss.
   */
  public void replaceOutputs(StageExecution stage, int from, TaskOutput undelivered)
      throws InterruptedException {
    data.refresh();
    data.readmitRestartedWorkers();
    TaskExecution producer = stage.runs().get(from);
    if (producer.isAvailable(data) && producer.output().equals(undelivered)) {
      faults.giveUp(undelivered.worker());
    }
    List<TaskExecution> unread = stage.runs().subList(from, stage.runs().size());
    try {
      recomputeForReader(unread);
    } catch (WorkersUnavailableException e) {
      // Only now, so that a reader needs the catalog only if its files have moved.
      if (!data.relocateFiles()) {
        throw e;
      }
      recomputeForReader(unread);
    }
  }

  /** A cursor may outlive any number of faults, so the launches of earlier ones do not count. */
  private void recomputeForReader(List<TaskExecution> runs) throws InterruptedException {
    data.stages().forEach(stage -> stage.runs().forEach(TaskExecution::renewLaunches));
    complete(runs, run -> run.isAvailable(data));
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

  /** Frees the outputs of all stages, and their ids. None may be running. */
  public void discardStages() {
    stop();
    retriesOfDiscardedStages = retries() - data.inherited().wastedTasks();
    retireAllBut(Set.of(), 0);
    data.forgetStages();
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
        + retriesOfDiscardedStages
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
          if (!launchNeeded(inputs.startable(wanted, run -> run.runners() == 0))
              || running.isEmpty()) {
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
        // Routing all waiting tasks anew after each of hundreds of failures would take minutes.
        while (!nothingNewToStart && !ended.isEmpty()) {
          var _ = receive(ended.remove());
        }
        if (clock.nanos() - progressAt >= StragglerDetector.SAMPLE_INTERVAL.toNanos()) {
          progressAt = clock.nanos();
          listener.tasksAdvanced(TaskProgress.of(attempt, wave, running, execution.clusterLoad()));
        }
      }
      faults.reportPoorCallers();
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
   * Starts tasks that the attempt cannot do without. Returns false if it gave up a worker instead,
   * because no route leads to its outputs.
   */
  private boolean launchNeeded(Set<TaskExecution> runs) throws InterruptedException {
    Map<TaskExecution, TaskRouter.Route> routes = routesOf(runs);
    for (TaskExecution run : runs) {
      if (!routes.containsKey(run)) {
        Optional<WorkerId> holder = router.blockingHolder(run).filter(_ -> run.hasLaunchesLeft());
        if (holder.isEmpty()) {
          throw faults.noWorkerFor(run);
        }
        faults.giveUp(holder.get());
        return false;
      }
    }
    launch(routes);
    return true;
  }

  /** Leaves out the tasks that no worker can take. */
  private Map<TaskExecution, TaskRouter.Route> routesOf(Collection<TaskExecution> runs) {
    return routesOf(runs, router::route);
  }

  /** The chooser is told how many of these tasks each worker has been given. */
  private static Map<TaskExecution, TaskRouter.Route> routesOf(
      Collection<TaskExecution> runs,
      BiFunction<TaskExecution, ToLongFunction<WorkerId>, Optional<TaskRouter.Route>> chooser) {
    Map<WorkerId, Long> load = new HashMap<>();
    Map<TaskExecution, TaskRouter.Route> routes = new LinkedHashMap<>();
    for (TaskExecution run : runs) {
      if (run.hasLaunchesLeft()) {
        chooser
            .apply(run, worker -> load.getOrDefault(worker, 0L))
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
        case TaskOutcome.Failed(TaskFault fault) -> faults.handleFault(fault, run, batch.worker());
      }
    }
    return nothingNewToStart;
  }

  private void accept(TaskExecution run, TaskReport report, WorkerId worker) {
    TaskExecution original = originals.get(run);
    if (run.isReported() || run.launches() > 1 || original != null) {
      int repeats = run.takeLostRuns() + (run.isReported() || original != null ? 1 : 0);
      repeatedBytes += Math.max(1, repeats) * report.counters().shuffledBytes();
    }
    if (original != null) {
      original.addCopy(report, worker);
    } else if (!run.isReported() || (!run.isAvailable(data) && report.files().isEmpty())) {
      run.accept(report, worker);
    }
  }

  private void abandon(WorkerTaskBatch batch) {
    running.remove(batch);
    batch.outcomes().cancel(true);
    batch.tasks().forEach(run -> run.ended(batch.worker()));
    batch.tasks().forEach(TaskExecution::lostWithWorker);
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
        batch.tasks().forEach(run -> faults.refuseCopy(run, batch.worker()));
        abandon(batch);
      }
    }
    stragglers.findStragglers(running).forEach(this::speculate);

    List<WorkerTaskBatch> hung = running.stream().filter(stragglers::isHung).toList();
    for (WorkerTaskBatch batch : hung) {
      listener.tasksRepeated("%s makes no progress".formatted(batch.worker()));
      faults.reportUnreachable(batch.worker());
    }
    List<TaskExecution> stuck = hung.stream().flatMap(batch -> batch.tasks().stream()).toList();
    launch(
        routesOf(
            inputs.startable(
                stuck.stream().filter(run -> !run.isAvailable(data)).distinct().toList(),
                run -> run.runners() == Collections.frequency(stuck, run))));
    hung.forEach(faults::requireNoInputOfItsOwn);
    return false;
  }

  /** Mere slowness is not worth moving rows that the plan reads in place, nor a busy core. */
  private void speculate(WorkerTaskBatch slow) {
    List<TaskExecution> alone =
        slow.tasks().stream()
            .filter(
                run -> run.runners() == 1 && !originals.containsKey(run) && !run.isAvailable(data))
            .toList();
    ClusterLoad load = execution.clusterLoad();
    Map<TaskExecution, TaskRouter.Route> routes =
        routesOf(
            inputs.withAllInputs(alone),
            (run, given) ->
                router.directRoute(
                    run,
                    worker -> given.applyAsLong(worker) + Math.round(load.tasksPerCore(worker)),
                    worker -> stragglers.mayBeOvertakenBy(slow, worker, load)));
    if (!routes.isEmpty()) {
      listener.tasksRepeated("%s is much slower than the other workers".formatted(slow.worker()));
      launch(routes);
    }
  }
}
