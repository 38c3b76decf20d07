package io.stowage.coordinator.dispatch;

import com.google.common.collect.Maps;
import io.stowage.coordinator.dispatch.AttemptWorkers.Standing;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.scheduler.Batch;
import io.stowage.scheduler.Decision;
import io.stowage.scheduler.Scheduler;
import io.stowage.scheduler.TaskNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Turns a {@link Scheduler}'s decisions into calls to workers, and their answers into events. */
final class SchedulerDriver {
  /** The cluster declares a silent worker dead long before this, unless others still hear it. */
  private static final Duration LONGEST_SILENCE = Duration.ofMinutes(2);

  private static final Duration SHORTEST_WAIT = Duration.ofMillis(10);

  private final AttemptExecution execution;
  private final AttemptDataTracker data;
  private final DispatchClock clock;
  private final long origin;
  private final DispatchListener listener;
  private final TaskMessageBuilder messages;
  private final OutputForwarding forwarding;
  private final TaskCandidates candidates;
  private final TaskFaultHandler faults;
  private final HolderProbes probes;
  private final ReaderRedirector redirector;
  private final DispatchFacts facts;
  private final Scheduler<TaskExecution> scheduler;
  private final Map<WorkerId, Long> silentSince = new HashMap<>();
  private final Map<Batch<TaskExecution>, WorkerTaskBatch> running = new LinkedHashMap<>();

  /** Holds a few entries at most for each running call. */
  private final BlockingQueue<DispatchEvent> ended = new LinkedBlockingQueue<>();

  /** Those that have not been carried out. Some are left if one of them throws. */
  private final Deque<Decision<TaskExecution>> decisions = new ArrayDeque<>();

  private final Set<WorkerId> usedWorkers = new HashSet<>();
  private long repeatedBytes;

  /** {@code stageIds} gives unused ids, for the stages that forward outputs. */
  SchedulerDriver(
      long attempt,
      AttemptExecution execution,
      AttemptDataTracker data,
      DispatchClock clock,
      DispatchListener listener,
      TaskMessageBuilder messages,
      IntSupplier stageIds) {
    this.execution = execution;
    this.data = data;
    this.clock = clock;
    this.origin = clock.nanos();
    this.listener = listener;
    this.messages = messages;
    this.forwarding = new OutputForwarding(data, stageIds);
    this.candidates = new TaskCandidates(data, forwarding);
    this.faults = new TaskFaultHandler(attempt, execution, data, listener, forwarding);
    this.probes = new HolderProbes(execution, data);
    this.redirector = new ReaderRedirector(attempt, execution, data);
    this.facts = new DispatchFacts(attempt, data, execution.clusterLoad(), candidates, this::now);
    this.scheduler = new Scheduler<>(facts);
  }

  private long now() {
    return clock.nanos() - origin;
  }

  void want(List<TaskExecution> runs, TaskNode.Goal goal) {
    runs.forEach(run -> scheduler.want(run.node(), goal));
  }

  Collection<WorkerTaskBatch> running() {
    return running.values();
  }

  long repeatedBytes() {
    return repeatedBytes;
  }

  int usedWorkers() {
    return usedWorkers.size();
  }

  void giveUp(WorkerId worker) {
    faults.giveUp(worker);
  }

  void reportPoorCallers() {
    faults.reportPoorCallers();
  }

  /** Tells the scheduler what has changed, and does as it says until it has nothing to add. */
  void carryOutDecisions() {
    while (true) {
      reportChanges();
      if (!decisions.addAll(scheduler.decide(now()))) {
        return;
      }
      while (!decisions.isEmpty()) {
        carryOut(decisions.getFirst());
        decisions.removeFirst();
      }
      forwarding.startRequested(scheduler);
    }
  }

  private void reportChanges() {
    if (data.hasChangedWorkers()) {
      for (WorkerId worker : data.takeChangedWorkers()) {
        scheduler.workerChanged(worker, data.isSilent(worker), now());
      }
      forwarding.endAllTo(worker -> !data.answers(worker), scheduler);
      List.copyOf(running.values()).forEach(this::abandonIfLost);
      probes.held().forEach(ended::add);
    }
    List<TaskExecution> changed = data.takeChangedOutputs();
    changed.forEach(run -> scheduler.outputChanged(run.node(), run.outputState(data)));
    redirector.announce(changed, running.values());
  }

  private void carryOut(Decision<TaskExecution> decision) {
    switch (decision) {
      case Decision.Start(Batch<TaskExecution> batch) -> start(batch);
      case Decision.Stop(Batch<TaskExecution> batch) ->
          sent(batch).filter(it -> !it.outcomes().isDone()).ifPresent(this::abandon);
      case Decision.Recall<TaskExecution> recall -> recall(recall);
      case Decision.Hung(Batch<TaskExecution> batch) -> sent(batch).ifPresent(this::noteHung);
      case Decision.Unplaceable(TaskExecution run) -> noteUnplaceable(run);
    }
  }

  private Optional<WorkerTaskBatch> sent(Batch<TaskExecution> batch) {
    return Optional.ofNullable(running.get(batch));
  }

  /** Leaves out the tasks that the previous attempt has done, and those that cannot start yet. */
  private void start(Batch<TaskExecution> batch) {
    WorkerId worker = batch.worker();
    Stage stage = messages.stage(batch.first(), worker);
    Function<Task, Optional<InheritedTasks.Entry>> former = data.inherited().of(stage);
    explain(batch);
    Function<TaskExecution, Task> builder = messages.tasksFor(worker);
    List<Task> tasks = new ArrayList<>();
    SequencedMap<Integer, TaskExecution> byId = new LinkedHashMap<>();
    for (TaskExecution run : batch.tasks()) {
      if (canStart(run, batch)) {
        Task task = builder.apply(run);
        if (adopts(run, () -> former.apply(task))) {
          scheduler.withdraw(batch, run.node());
        } else {
          tasks.add(task);
          byId.put(task.id(), run);
        }
      }
    }
    if (tasks.isEmpty()) {
      scheduler.ended(batch, false, now());
      return;
    }
    long epoch = data.workers().epoch();
    var call = new WorkerTaskBatch(batch, byId, epoch, execution.run(stage, tasks));
    for (TaskExecution run : byId.values()) {
      if (run.launches() > 0 && run.stage().usesNetwork()) {
        execution.clusterLoad().noteRepeat(facts.bytesOfRepeat(run));
      }
      run.started(worker);
    }
    running.put(batch, call);
    usedWorkers.add(worker);
    Runnable dequeue =
        execution.clusterLoad().noteMessage(worker, (double) tasks.size() / data.coresOf(worker));
    var _ =
        call.outcomes()
            .whenComplete(
                (_, _) -> {
                  dequeue.run();
                  ended.add(call);
                });
  }

  private void explain(Batch<TaskExecution> batch) {
    TaskExecution run = batch.first();
    Optional<WorkerId> slow =
        switch (batch.reason()) {
          case NEEDED -> Optional.empty();
          case SLOW_RUN -> run.anyRunner();
          case SLOW_SENDER -> Optional.of(run.output().worker());
        };
    slow.ifPresent(
        it -> listener.tasksRepeated("%s is much slower than the other workers".formatted(it)));
  }

  /** If not, the task has been taken out of the batch. */
  private boolean canStart(TaskExecution run, Batch<TaskExecution> batch) {
    WorkerId worker = batch.worker();
    Optional<List<OutputForwarding.Forward>> forwards =
        !data.hasChangedWorkers()
                && candidates.mayRunOn(run, worker)
                && !(batch.reason() == Batch.Reason.SLOW_SENDER && data.leaveLaggingWorker(run))
            ? forwarding.neededOn(run, worker)
            : Optional.empty();
    if (forwards.filter(List::isEmpty).isPresent()) {
      return true;
    }
    if (forwards.isPresent() && batch.reason() == Batch.Reason.NEEDED) {
      run.awaitOn(worker);
      forwarding.request(run, forwards.get());
      scheduler.hold(batch, run.node());
    } else {
      scheduler.withdraw(batch, run.node());
    }
    return false;
  }

  private boolean adopts(TaskExecution run, Supplier<Optional<InheritedTasks.Entry>> former) {
    if (run.launches() > 0 || run.isReported() || run.stage().onlyForwards()) {
      return false;
    }
    former.get().ifPresent(run::inherit);
    if (run.isReported()) {
      usedWorkers.add(run.output().worker());
      data.noteOutput(run, run.output().worker());
    }
    return run.isReported();
  }

  private void recall(Decision.Recall<TaskExecution> recall) {
    Set<TaskExecution> offered = Set.copyOf(recall.tasks());
    List<Integer> ids =
        sent(recall.batch())
            .map(it -> List.copyOf(Maps.filterValues(it.tasksById(), offered::contains).keySet()))
            .orElse(List.of());
    var _ =
        execution
            .surrender(recall.batch().worker(), ids, data.coresOf(recall.helper()))
            .thenAccept(given -> ended.add(new DispatchEvent.Recalled(recall, given)));
  }

  private void noteHung(WorkerTaskBatch batch) {
    if (batch.stage().onlyForwards()) {
      batch.tasks().forEach(run -> faults.refuseCopy(run, batch.worker()));
      abandon(batch);
    } else {
      listener.tasksRepeated("%s makes no progress".formatted(batch.worker()));
      faults.reportUnreachable(batch.worker());
      faults.requireNoInputOfItsOwn(batch);
    }
  }

  /** Ends the attempt, unless the task can wait, or outputs that it cannot reach can be remade. */
  private void noteUnplaceable(TaskExecution run) {
    if (run.stage().onlyForwards()) {
      forwarding.end(run, scheduler);
    } else if (!data.hasChangedWorkers()
        && !run.wouldBeHedge(data)
        && !(run.hasLaunchesLeft() && candidates.mayRunOnSilentWorker(run))) {
      faults.giveUp(
          candidates
              .blockingHolder(run)
              .filter(_ -> run.hasLaunchesLeft())
              .orElseThrow(() -> faults.noWorkerFor(run)));
    }
  }

  /** Waits for workers' answers, but not beyond the scheduler's next decision, and records them. */
  void awaitEvents(Duration longest) throws InterruptedException {
    long untilDecision = scheduler.nextDecision().orElse(Long.MAX_VALUE) - now();
    Optional<DispatchEvent> first =
        clock.await(
            ended,
            Duration.ofNanos(
                Math.clamp(untilDecision, SHORTEST_WAIT.toNanos(), longest.toNanos())));
    List<DispatchEvent> events = new ArrayList<>(first.stream().toList());
    ended.drainTo(events);
    if (events.stream().anyMatch(it -> it instanceof WorkerTaskBatch b && hasFailed(b))) {
      data.refresh();
    }
    for (DispatchEvent event : events) {
      switch (event) {
        case WorkerTaskBatch batch -> receiveOutcomes(batch);
        case DispatchEvent.Recalled recalled -> receiveRecalled(recalled);
      }
    }
  }

  private boolean hasFailed(WorkerTaskBatch batch) {
    return running.containsKey(batch.scheduled()) && !batch.hasSucceeded();
  }

  private void receiveRecalled(DispatchEvent.Recalled answer) {
    repeatedBytes += answer.given().fetchedBytes();
    execution.clusterLoad().noteRepeat(answer.given().fetchedBytes());
    List<TaskExecution> runs =
        sent(answer.recall().batch()).stream()
            .flatMap(
                batch -> answer.given().tasks().stream().flatMap(id -> batch.remove(id).stream()))
            .toList();
    runs.forEach(run -> run.surrenderedBy(answer.recall().batch().worker()));
    scheduler.recalled(answer.recall(), runs.stream().map(TaskExecution::node).toList(), now());
  }

  private void receiveOutcomes(WorkerTaskBatch batch) {
    if (!running.containsKey(batch.scheduled())) {
      return;
    }
    boolean hasSucceeded = batch.hasSucceeded();
    if (!hasSucceeded) {
      Optional<List<WorkerId>> gone = probes.endedHolders(batch, () -> ended.add(batch));
      if (gone.isEmpty()) {
        return;
      }
      gone.get().forEach(faults::giveUp);
    }
    end(batch, hasSucceeded);
    for (var answer : batch.outcomesByTask().entrySet()) {
      TaskExecution run = answer.getKey();
      switch (answer.getValue()) {
        case TaskOutcome.Done(TaskReport report) -> accept(run, report, batch);
        case TaskOutcome.Failed(TaskFault fault) -> faults.handleFault(fault, run, batch);
      }
    }
  }

  private void accept(TaskExecution run, TaskReport report, WorkerTaskBatch batch) {
    WorkerId worker = batch.worker();
    Optional<TaskExecution> original = forwarding.originalOf(run);
    if (run.isReported() || run.launches() > 1 || original.isPresent()) {
      int repeats = run.takeLostRuns() + (run.isReported() || original.isPresent() ? 1 : 0);
      repeatedBytes += Math.max(1, repeats) * report.counters().shuffledBytes();
    }
    original.ifPresentOrElse(
        it -> it.addCopy(report, worker), () -> run.accept(report, worker, data));
    TaskExecution producer = original.orElse(run);
    data.noteOutput(producer, worker);
    if (data.workers().wasLostSince(worker, batch.epoch())) {
      producer.loseOutputsOn(worker, data);
    } else if (batch.scheduled().reason() == Batch.Reason.SLOW_SENDER) {
      var _ = data.leaveLaggingWorker(producer);
    }
  }

  private void end(WorkerTaskBatch batch, boolean hasSucceeded) {
    running.remove(batch.scheduled());
    scheduler.ended(batch.scheduled(), hasSucceeded, now());
    for (TaskExecution run : batch.tasks()) {
      run.ended(batch.worker());
      forwarding.end(run, scheduler);
    }
  }

  private void abandon(WorkerTaskBatch batch) {
    end(batch, false);
    probes.forget(batch);
    batch.outcomes().cancel(true);
    for (TaskExecution run : batch.tasks()) {
      if (run.isSettled(data)) {
        run.renewLaunches();
      } else {
        faults.lostWithWorker(run, batch.worker());
      }
    }
  }

  private void abandonIfLost(WorkerTaskBatch batch) {
    WorkerId worker = batch.worker();
    if (!batch.outcomes().isDone()
        && (data.workers().wasLostSince(worker, batch.epoch()) || !data.isUsable(worker))) {
      listener.tasksRepeated("%s is down, or has restarted".formatted(worker));
      abandon(batch);
    }
  }

  void abandon(StageExecution stage) {
    running.values().stream()
        .filter(it -> it.stage().equals(stage))
        .toList()
        .forEach(this::abandon);
  }

  void abandonAll() {
    while (!decisions.isEmpty()) {
      if (decisions.removeFirst() instanceof Decision.Start(Batch<TaskExecution> unsent)) {
        scheduler.ended(unsent, false, now());
      }
    }
    List.copyOf(running.values()).forEach(this::abandon);
    forwarding.endAllTo(_ -> true, scheduler);
    messages.forgetStages();
  }

  /** The outputs of a batch that has just ended are kept, since a later fault may need them. */
  void stopAll() {
    running.values().stream()
        .filter(WorkerTaskBatch::hasSucceeded)
        .toList()
        .forEach(this::receiveOutcomes);
    abandonAll();
  }

  /** Reads the workers' health, and what their tasks wait for. */
  void followWorkers() {
    data.refresh();
    List<WorkerId> silent = data.workers().allIn(Standing.SILENT);
    silentSince.keySet().retainAll(silent);
    for (WorkerId worker : silent) {
      if (now() - silentSince.computeIfAbsent(worker, this::noteSilence)
          > LONGEST_SILENCE.toNanos()) {
        faults.giveUp(worker);
      }
    }
    reportChanges();
    running.forEach(
        (batch, call) -> scheduler.awaits(batch, redirector.follow(call, now()), now()));
  }

  private long noteSilence(WorkerId worker) {
    if (usedWorkers.contains(worker)) {
      listener.tasksRepeated("%s is silent".formatted(worker));
    }
    return now();
  }
}
