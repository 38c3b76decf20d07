package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.dispatch.AttemptWorkers.Standing;
import io.stowage.coordinator.taskplanning.ExchangeRelayPlan;
import io.stowage.coordinator.taskplanning.JobFootprint;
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
 *
 * <p>Nor does a silent worker. What the attempt needs of it is hedged: it is computed elsewhere
 * too, and whichever can be had first is used.
 */
public final class TaskDispatcher {
  /**
   * Stages of relays, and those that forward outputs, have ids of their own, apart from the plan's.
   */
  private static final int FIRST_RELAY_ID = 1 << 21;

  /** A finished stage waits this long for the others, so that one new plan can follow them all. */
  private static final Duration WAVE_PATIENCE = Duration.ofSeconds(2);

  /** The cluster declares a silent worker dead long before this, unless others still hear it. */
  private static final Duration LONGEST_SILENCE = Duration.ofMinutes(2);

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
  private final HolderProbes probes;
  private final HedgeBudget hedges = new HedgeBudget();
  private final Map<WorkerId, Long> silentSince = new HashMap<>();
  private final Set<WorkerTaskBatch> running = new LinkedHashSet<>();

  /** For each task that forwards an output, the task that made the output. */
  private final Map<TaskExecution, TaskExecution> originals = new HashMap<>();

  /** Holds a few entries at most for each running call. */
  private final BlockingQueue<DispatchEvent> ended = new LinkedBlockingQueue<>();

  /** The stages that have been started, and not yet been returned as finished. */
  private final List<StageExecution> wave = new ArrayList<>();

  private final Map<ExchangeRequestBudget.Claim, List<StageExecution>> claims = new HashMap<>();
  private int nextRelayId = FIRST_RELAY_ID;
  private TaskCounters relayed = TaskCounters.ZERO;
  private final Set<WorkerId> usedWorkers = new HashSet<>();
  private long repeatedBytes;
  private int retriesOfDiscardedStages;
  private final JobFootprint footprint;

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
    this.footprint = new JobFootprint(data, execution.clusterLoad(), attempt);
    this.requests = requests;
    this.clock = clock;
    this.listener = listener;
    this.messages = new TaskMessageBuilder(attempt, data, firstTask);
    this.stealer = new TaskStealer(execution, data);
    this.probes = new HolderProbes(execution, data);
    this.inputs = new LostInputFinder(data);
    this.faults = new TaskFaultHandler(attempt, execution, data, listener, originals);
    this.router = new TaskRouter(data);
    this.stragglers = new StragglerDetector(attempt);
    data.follow(execution.clusterLoad());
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
    TaskPlacement taskPlacement = taskPlacement();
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
    return new TaskPlacement(data.topology(), footprint);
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
   * Its worker is given up, unless a restart or a silence explains that.
   */
  public void replaceOutputs(StageExecution stage, int from, TaskOutput undelivered)
      throws InterruptedException {
    data.refresh();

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
    execution.release(Stream.concat(stage.allOutputs(), stage.forwardedCopies()).toList());
    stage.runs().forEach(TaskExecution::discard);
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
   * one, or a cordoned worker waits to be rid of it. Others are not worth the messages, and simply
   * stay until the attempt ends.
   */
  public void retireAllBut(Set<Integer> needed, long bytes) {
    for (StageExecution stage : data.stages()) {
      if (!needed.contains(stage.id())
          && (stage.mostBytesOnOneWorker() > bytes || stage.isHeldOnAny(data::isCordoned))) {
        execution.retire(stage.allOutputs().toList());
        execution.release(stage.forwardedCopies().toList());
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
      long checkedAt = clock.nanos();
      followWorkers();
      while (!isEnough.getAsBoolean()) {
        long epoch = data.workers().epoch();
        if (!nothingNewToStart || running.isEmpty()) {
          List<TaskExecution> wanted =
              Stream.concat(
                      targets.stream().filter(isDone.negate()),
                      wave.stream()
                          .flatMap(stage -> stage.runs().stream())
                          .filter(run -> !run.isReported()))
                  .toList();
          if (!launchNeeded(inputs.startable(wanted, run -> run.isIdle(data)))) {
            nothingNewToStart = false;
            continue;
          }
        }
        for (TaskStealer.Theft theft : stealer.start(running, usedWorkers, clock.nanos())) {
          var _ = theft.answer().thenRun(() -> ended.add(theft));
        }
        Optional<DispatchEvent> call = clock.await(ended, StragglerDetector.SAMPLE_INTERVAL);
        stragglers.sample(running, execution.clusterLoad(), clock.nanos());
        nothingNewToStart = call.isPresent() && receive(call.get());
        // Routing all waiting tasks anew after each of hundreds of failures would take minutes.
        while (!nothingNewToStart && !ended.isEmpty()) {
          var _ = receive(ended.remove());
        }
        boolean isDue = clock.nanos() - checkedAt >= StragglerDetector.SAMPLE_INTERVAL.toNanos();
        if (isDue || !nothingNewToStart) {
          followWorkers();
        }
        if (call.isEmpty()) {
          hedgeStragglers();
        }
        nothingNewToStart &= data.workers().epoch() == epoch;
        if (isDue) {
          checkedAt = clock.nanos();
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
        .filter(batch -> isOver || isNeedless(batch))
        .toList()
        .forEach(this::stopNeedless);
  }

  /**
   * Starts tasks that the attempt cannot do without. Returns false if it is to be called again at
   * once: because it has adopted outputs, or has given up a worker to whose outputs no route leads.
   */
  private boolean launchNeeded(Set<TaskExecution> wanted) {
    boolean mayHedge = mayHedge();
    List<TaskExecution> runs =
        wanted.stream()
            .filter(run -> !run.wouldBeHedge(data) || (mayHedge && run.isWorthHedging()))
            .toList();
    Map<TaskExecution, TaskRouter.Route> routes = routesOf(runs);
    for (TaskExecution run : runs) {
      if (!routes.containsKey(run) && !mayWaitForSilentWorker(run)) {
        Optional<WorkerId> holder = router.blockingHolder(run).filter(_ -> run.hasLaunchesLeft());
        if (holder.isEmpty()) {
          throw faults.noWorkerFor(run);
        }
        faults.giveUp(holder.get());
        return false;
      }
    }
    launch(routes);
    return routes.entrySet().stream()
        .allMatch(route -> route.getKey().runners() > 0 || !route.getValue().forwards().isEmpty());
  }

  private boolean mayHedge() {
    return hedges.allowsMore(
        data.workers().allIn(Standing.SILENT).size(), data.topology().workers().size());
  }

  private boolean mayWaitForSilentWorker(TaskExecution run) {
    return run.wouldBeHedge(data) || (run.hasLaunchesLeft() && router.mayRunOnSilentWorker(run));
  }

  /** Leaves out the tasks that no worker can take. */
  private Map<TaskExecution, TaskRouter.Route> routesOf(Collection<TaskExecution> runs) {
    return routesOf(runs, router::route);
  }

  /** The chooser is told how many of the attempt's tasks each worker has, these included. */
  private Map<TaskExecution, TaskRouter.Route> routesOf(
      Collection<TaskExecution> runs,
      BiFunction<TaskExecution, ToLongFunction<WorkerId>, Optional<TaskRouter.Route>> chooser) {
    Map<WorkerId, Long> load = new HashMap<>();
    running.forEach(
        batch -> load.merge(batch.worker(), (long) batch.tasksById().size(), Long::sum));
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
            .filter(batch -> data.answers(batch.worker()))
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
    int hedged = 0;
    for (TaskExecution run : runs) {
      Task task = messages.task(run, worker, taskPlacement);
      if (run.launches() == 0 && !run.stage().onlyForwards()) {
        former.apply(task).ifPresent(run::inherit);
        if (run.isReported()) {
          usedWorkers.add(run.output().worker());
          continue;
        }
      }
      hedged += run.wouldBeHedge(data) ? 1 : 0;
      run.started(worker);
      tasks.add(task);
      byId.put(task.id(), run);
    }
    if (tasks.isEmpty()) {
      return;
    }
    var outcomes = execution.run(stage, tasks);
    var batch =
        new WorkerTaskBatch(worker, byId, clock.nanos(), data.workers().epoch(), hedged, outcomes);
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
    if (!running.contains(batch)) {
      return true;
    }
    if (!batch.hasSucceeded()) {
      data.refresh();
      Optional<List<WorkerId>> gone = probes.endedHolders(batch, () -> ended.add(batch));
      if (gone.isEmpty()) {
        return true;
      }
      gone.get().forEach(faults::giveUp);
    }
    running.remove(batch);
    stragglers.ended(batch, clock.nanos());
    hedges.charge(batch, clock.nanos());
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
        case TaskOutcome.Failed(TaskFault fault) -> faults.handleFault(fault, run, batch);
      }
      if (data.workers().wasLostSince(batch.worker(), batch.epoch())) {
        originals.getOrDefault(run, run).loseOutputsOn(batch.worker(), data);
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
    } else {
      run.accept(report, worker, data);
    }
  }

  private void abandon(WorkerTaskBatch batch) {
    running.remove(batch);
    hedges.charge(batch, clock.nanos());
    probes.forget(batch);
    batch.outcomes().cancel(true);
    for (TaskExecution run : batch.tasks()) {
      run.ended(batch.worker());
      if (run.isSettled(data)) {
        run.renewLaunches();
      } else {
        faults.lostWithWorker(run, batch.worker());
      }
    }
  }

  /** The outputs of a batch that has just ended are kept, since a later fault may need them. */
  private void stopNeedless(WorkerTaskBatch batch) {
    if (batch.hasSucceeded()) {
      var _ = receiveOutcomes(batch);
    } else {
      abandon(batch);
    }
  }

  private boolean isNeedless(WorkerTaskBatch batch) {
    return batch.tasksById().values().stream().allMatch(run -> run.isSettled(data));
  }

  /**
   * Reads the workers' health, and stops the batches that are lost or that have lost their race.
   */
  private void followWorkers() {
    data.refresh();
    List<WorkerId> silent = data.workers().allIn(Standing.SILENT);
    silentSince.keySet().retainAll(silent);
    for (WorkerId worker : silent) {
      long since = silentSince.computeIfAbsent(worker, this::noteSilence);
      if (clock.nanos() - since > LONGEST_SILENCE.toNanos()) {
        faults.giveUp(worker);
      }
    }
    for (WorkerTaskBatch batch : List.copyOf(running)) {
      if (probes.isHolding(batch)) {
        ended.add(batch);
      }
      if (batch.outcomes().isDone()) {
        continue;
      }
      if (data.workers().wasLostSince(batch.worker(), batch.epoch())
          || !data.isUsable(batch.worker())) {
        listener.tasksRepeated("%s is down, or has restarted".formatted(batch.worker()));
        abandon(batch);
      } else if (isNeedless(batch)) {
        abandon(batch);
      }
    }
  }

  private long noteSilence(WorkerId worker) {
    if (usedWorkers.contains(worker)) {
      listener.tasksRepeated("%s is silent".formatted(worker));
    }
    return clock.nanos();
  }

  /** Called while no batch finishes. Starts the tasks of slow and hung batches elsewhere too. */
  private void hedgeStragglers() {
    for (WorkerTaskBatch batch : List.copyOf(running)) {
      if (stragglers.isHung(batch) && originals.containsKey(batch.tasks().getFirst())) {
        batch.tasks().forEach(run -> faults.refuseCopy(run, batch.worker()));
        abandon(batch);
      }
    }
    if (mayHedge()) {
      stragglers.findStragglers(running).forEach(this::speculate);
    }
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
