package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.taskplanning.ExchangeRelayPlan;
import io.stowage.coordinator.taskplanning.JobFootprint;
import io.stowage.coordinator.taskplanning.TaskPlacement;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.scheduler.Scheduler;
import io.stowage.scheduler.TaskNode.Goal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Runs the stages of one attempt on the workers, as its {@link Scheduler} decides. A task that
 * fails because of its worker is run again on another worker that holds its data. A task output
 * that is lost is never waited for: it is recomputed when a later task needs it, and so are its own
 * lost inputs, recursively. A broken link loses nothing: {@link OutputForwarding} goes round it.
 */
public final class TaskDispatcher {
  /**
   * Stages of relays, and those that forward outputs, have ids of their own, apart from the plan's.
   */
  private static final int FIRST_RELAY_ID = 1 << 21;

  /** A finished stage waits this long for the others, so that one new plan can follow them all. */
  private static final Duration WAVE_PATIENCE = Duration.ofSeconds(2);

  /** How often the workers' health is read, and progress is shown. */
  private static final Duration TICK = Duration.ofMillis(250);

  private final long attempt;
  private final AttemptExecution execution;
  private final AttemptDataTracker data;
  private final ExchangeRequestBudget requests;
  private final DispatchClock clock;
  private final DispatchListener listener;
  private final SchedulerDriver driver;

  /** The stages that have been started, and not yet been returned as finished. */
  private final List<StageExecution> wave = new ArrayList<>();

  private final Map<ExchangeRequestBudget.Claim, List<StageExecution>> claims = new HashMap<>();
  private int nextRelayId = FIRST_RELAY_ID;
  private TaskCounters relayed = TaskCounters.ZERO;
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
    this.driver =
        new SchedulerDriver(
            attempt,
            execution,
            data,
            clock,
            listener,
            new TaskMessageBuilder(attempt, data, firstTask, this::taskPlacement),
            () -> nextRelayId++);
    data.follow(execution.clusterLoad());
    data.avoid(execution.clusterLoad().recentlyUnreachable(data::incarnationOf));
  }

  /** Runs these stages concurrently until every task has reported. */
  public void run(List<StageExecution> stages, ExchangeRelayPlan.Limits limits)
      throws InterruptedException {
    start(stages, limits);
    try {
      runUntil(() -> stages.stream().allMatch(StageExecution::isFinished));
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
    stages.forEach(stage -> stage.leaveCrowdedWorkers(footprint));
    List<StageExecution> relays =
        stages.stream().flatMap(stage -> relaysFor(stage, each, claim).stream()).toList();
    relays.forEach(data::add);
    complete(relays.stream().flatMap(stage -> stage.runs().stream()).toList(), Goal.ENDED_ONCE);
    relayed =
        relays.stream()
            .flatMap(stage -> stage.reports().stream())
            .map(TaskReport::counters)
            .reduce(relayed, TaskCounters::plus);
    stages.forEach(data::add);
    wave.addAll(stages);
    stages.forEach(stage -> driver.want(stage.runs(), Goal.ENDED_ONCE));
  }

  /** Waits until some of the started stages have finished, and returns those. The others run on. */
  public List<StageExecution> awaitStages() throws InterruptedException {
    runUntil(() -> wave.stream().anyMatch(StageExecution::isFinished));
    long first = clock.nanos();
    runUntil(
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
    driver.abandon(stage);
    var empty = new StageExecution(stage.id(), stage.plan(), stage.sampling(), List.of());
    start(List.of(empty), ExchangeRelayPlan.Limits.NONE);
    return empty;
  }

  /** Gives up the stages that have not finished. */
  public void stop() {
    forget(List.copyOf(wave));
    driver.abandonAll();
  }

  private void forget(List<StageExecution> stages) {
    wave.removeAll(stages);
    stages.stream()
        .filter(stage -> !stage.isFinished())
        .forEach(stage -> driver.want(stage.runs(), Goal.NOTHING));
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
        stageId.stream().flatMap(id -> data.stage(id).runs().stream()).toList(), Goal.READABLE);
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
      driver.giveUp(undelivered.worker());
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
    complete(runs, Goal.READABLE);
  }

  /** Frees a stage's output. If a later stage's output is lost, this one is recomputed too. */
  public void release(StageExecution stage) {
    execution.release(Stream.concat(stage.allOutputs(), stage.forwardedCopies()).toList());
    stage.runs().forEach(TaskExecution::discard);
    stage.runs().forEach(data::noteChange);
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
    return driver.repeatedBytes() + data.inherited().wastedBytes();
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
    return driver.usedWorkers();
  }

  /** Runs the targets, beside the tasks of all started stages, until they have all met a goal. */
  private void complete(List<TaskExecution> targets, Goal goal) throws InterruptedException {
    Predicate<TaskExecution> isDone =
        goal == Goal.READABLE ? run -> run.isSettled(data) : TaskExecution::isReported;
    Deque<TaskExecution> left = new ArrayDeque<>();
    driver.want(targets, goal);
    try {
      runUntil(
          () -> {
            while (!left.isEmpty() && isDone.test(left.getFirst())) {
              left.removeFirst();
            }
            if (left.isEmpty()) {
              // An output may have been lost again meanwhile.
              targets.stream().filter(isDone.negate()).forEach(left::add);
            }
            return left.isEmpty();
          });
    } finally {
      driver.want(targets, Goal.NOTHING);
    }
  }

  private void runUntil(BooleanSupplier isEnough) throws InterruptedException {
    try {
      long checkedAt = clock.nanos();
      driver.followWorkers();
      driver.carryOutDecisions();
      while (!isEnough.getAsBoolean()) {
        driver.awaitEvents(TICK);
        if (clock.nanos() - checkedAt >= TICK.toNanos()) {
          checkedAt = clock.nanos();
          driver.followWorkers();
          listener.tasksAdvanced(
              TaskProgress.of(attempt, wave, driver.running(), execution.clusterLoad()));
        }
        driver.carryOutDecisions();
      }
      driver.reportPoorCallers();
    } catch (InterruptedException | RuntimeException | Error e) {
      stop();
      throw e;
    }
    if (wave.stream().allMatch(StageExecution::isFinished)) {
      driver.stopAll();
    }
  }
}
