package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.dispatch.AttemptWorkers.Standing;
import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.engine.WorkerActivity;
import io.stowage.scheduler.Batch;
import io.stowage.scheduler.Facts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Answers the scheduler's questions from one attempt's data and the workers' heartbeats. */
final class DispatchFacts implements Facts<TaskExecution> {
  /** If more than one worker in so many is silent, the fault is probably nearer the coordinator. */
  private static final int WORKERS_FOR_EACH_SILENT = 2;

  private static final double LEAST_NORMAL_SPEED = 0.7;
  private static final int EXTERNAL_BYTES_PER_ROW = 32;
  private static final long FEW_BYTES = 16 << 10;

  /** A worker that has not computed for so long is not just waiting for a message. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  private final long attempt;
  private final AttemptDataTracker data;
  private final ClusterLoad load;
  private final TaskCandidates candidates;
  private final LongSupplier now;

  DispatchFacts(
      long attempt,
      AttemptDataTracker data,
      ClusterLoad load,
      TaskCandidates candidates,
      LongSupplier now) {
    this.attempt = attempt;
    this.data = data;
    this.load = load;
    this.candidates = candidates;
    this.now = now;
  }

  @Override
  public List<Input<TaskExecution>> inputsOf(TaskExecution run) {
    boolean mayWait =
        !run.stage().onlyForwards() && !run.hasGivenUpWaiting() && data.links().isEmpty();
    List<Input<TaskExecution>> inputs = new ArrayList<>();
    for (AssignedInput input : run.assignment().inputs().values()) {
      switch (input) {
        case AssignedInput.AllSenders(int id) -> inputs.add(input(id, Optional.empty(), mayWait));
        case AssignedInput.SomeSenders(int id, List<Integer> outputs, boolean _) ->
            inputs.add(input(id, Optional.of(outputs), mayWait));
        case AssignedInput.LocalOutputs(int id, List<Integer> outputs) ->
            inputs.add(input(id, Optional.of(outputs), false));
        case AssignedInput.AlignedOutputs(int id, List<Integer> outputs) ->
            inputs.add(input(id, Optional.of(outputs), false));
        case AssignedInput.Files _, AssignedInput.External _, AssignedInput.GeneratedRange _ -> {}
      }
    }
    return inputs;
  }

  private Input<TaskExecution> input(int id, Optional<List<Integer>> outputs, boolean mayWait) {
    StageExecution stage = data.stage(id);
    return new Input<>(stage.node(), outputs, mayWait && !stage.isJoinedInPlace());
  }

  @Override
  public long workOf(TaskExecution run) {
    long rows = run.assignment().inputs().values().stream().mapToLong(it -> rowsOf(it, run)).sum();
    return Math.round((double) rows * run.stage().workPerRow());
  }

  private long rowsOf(AssignedInput input, TaskExecution run) {
    int tasks = run.stage().runs().size();
    return switch (input) {
      case AssignedInput.Files files ->
          files.files().stream().mapToLong(DataFile::rows).sum() / files.stretch().count();
      case AssignedInput.External external ->
          external.input().splits().stream().mapToLong(ExternalSplit::length).sum()
              / EXTERNAL_BYTES_PER_ROW;
      case AssignedInput.AllSenders(int id) -> data.stage(id).output().rows() / tasks;
      case AssignedInput.SomeSenders(int id, List<Integer> _, boolean _) ->
          data.stage(id).output().rows() / tasks;
      case AssignedInput.LocalOutputs _, AssignedInput.AlignedOutputs _ ->
          data.producersOf(input).stream().mapToLong(it -> it.output().measure().rows()).sum();
      case AssignedInput.GeneratedRange _ -> 0;
    };
  }

  @Override
  public Optional<WorkerId> homeOf(TaskExecution run) {
    return candidates.homeOf(run);
  }

  @Override
  public List<WorkerId> candidatesOf(TaskExecution run) {
    return run.stage().onlyForwards() ? List.of() : candidates.candidatesOf(run);
  }

  /** Tasks that are repeated keep the whole job waiting, so they are spread even if joined. */
  @Override
  public boolean isPinned(TaskExecution run) {
    return run.assignment().readsAlignedOutputs()
        || run.stage().writesSecondLayout()
        || (run.stage().isJoinedInPlace() && !run.stage().isFinished());
  }

  @Override
  public boolean sharesWork(TaskExecution run) {
    return run.stage().sharesWork();
  }

  /** The tasks of a union's branches read different inputs, and so may not fetch a broadcast. */
  @Override
  public boolean ridesWith(TaskExecution run, TaskExecution other) {
    return run.assignment().inputs().entrySet().stream()
        .filter(
            input ->
                input.getValue() instanceof AssignedInput.AllSenders
                    || input.getValue() instanceof AssignedInput.SomeSenders)
        .allMatch(input -> other.assignment().inputs().containsKey(input.getKey()));
  }

  /** Each message fetches the broadcasts anew. */
  @Override
  public boolean tryPayForMessage(TaskExecution run) {
    StageExecution stage = run.stage();
    return stage.tryMoveMore(
        stage
            .plan()
            .nodes()
            .filter(node -> node.operator() instanceof Exchange(ExchangeKind.Broadcast _))
            .map(node -> data.stage(((MaterializedScan) node.input().operator()).outputId()))
            .mapToLong(senders -> senders.output().bytes())
            .sum());
  }

  @Override
  public boolean isLimitedByLink(TaskExecution run, WorkerId worker) {
    return run.stage().usesNetwork()
        && ((load.hasSlowLinks(worker) && !load.affordsRepeat(bytesOfRepeat(run)))
            || data.links().countFrom(worker) > 0);
  }

  /**
   * About what another run would send: its input, and its copies or the output that it replaces.
   */
  long bytesOfRepeat(TaskExecution run) {
    int tasks = run.stage().runs().size();
    boolean writes = run.stage().plan().operator().writesFiles();
    long bytes = run.isReported() ? run.output().measure().bytes() : 0;
    for (AssignedInput input : run.assignment().inputs().values()) {
      bytes +=
          switch (input) {
            case AssignedInput.AllSenders(int id) -> data.stage(id).output().bytes() / tasks;
            case AssignedInput.SomeSenders(int id, List<Integer> _, boolean _) ->
                data.stage(id).output().bytes() / tasks;
            case AssignedInput.Files files when writes ->
                files.files().stream().mapToLong(DataFile::size).sum() / files.stretch().count();
            default -> writes ? rowsOf(input, run) * EXTERNAL_BYTES_PER_ROW : 0;
          };
    }
    return bytes;
  }

  /** Links are known to be slow only after some seconds, but a helper's other work is known now. */
  @Override
  public boolean isCheapToRefetch(TaskExecution run, WorkerId helper) {
    return !run.stage().receivesPartitions()
        || load.queueNow(helper) < 1
        || load.affordsRepeat(bytesOfRepeat(run));
  }

  /** A repeat for a worker whose link has just filled would only fill it further. */
  private boolean awaitsFullLink(TaskExecution run) {
    boolean isInDoubt =
        run.anyRunner().filter(load::mayOnlyBeCongested).isPresent()
            || (run.isReported() && load.mayOnlyBeCongested(run.output().worker()));
    long bytes = isInDoubt ? bytesOfRepeat(run) : 0;
    return bytes > FEW_BYTES && !load.affordsRepeat(bytes);
  }

  @Override
  public boolean mayHedge(TaskExecution run) {
    return run.isWorthHedging()
        && !awaitsFullLink(run)
        && data.workers().allIn(Standing.SILENT).size() * WORKERS_FOR_EACH_SILENT
            <= data.topology().workers().size();
  }

  @Override
  public Condition conditionOf(WorkerId worker) {
    return new Condition(
        data.coresOf(worker),
        load.speed(worker),
        load.tasksPerCore(worker),
        load.isLagging(worker));
  }

  /**
   * Tasks that are computed, and whose network is idle, can only be waiting for a disk to sync. But
   * a busy disk is no reason to read the same bytes from another, unless it has stopped.
   */
  @Override
  public Observation observe(Batch<TaskExecution> batch) {
    WorkerId worker = batch.worker();
    int stage = batch.first().stage().id();
    boolean isStalled = false;
    boolean isFetching = false;
    boolean hasWork = false;
    boolean isHeldUp = false;
    long diskWaitMillis = 0;
    for (WorkerActivity.StageProgress progress : load.activity(worker).stages()) {
      if (progress.attempt() == attempt && progress.stage() == stage) {
        isStalled |=
            progress.stalled()
                || (progress.computedTasks() == batch.size() && !load.hasSlowLinks(worker));
        isHeldUp |=
            progress.awaitedSenders().stream()
                .anyMatch(it -> !data.answers(it) || data.isLagging(it));
        isFetching |= progress.fetchingTasks() > 0;
        hasWork |= progress.computedTasks() + progress.fetchingTasks() < batch.size();
        diskWaitMillis += progress.stalled() ? 0 : progress.diskWaitMillis();
      }
    }
    return new Observation(
        (isHeldUp || (isFetching && !hasWork))
            ? Activity.WAITING
            : activityOf(batch, hasWork, isStalled),
        isStalled && !isHeldUp,
        TimeUnit.MILLISECONDS.toNanos(diskWaitMillis),
        load.queueNow(worker));
  }

  /** A batch that is known to have work is not excused by the transfers of other jobs. */
  private Activity activityOf(Batch<TaskExecution> batch, boolean hasWork, boolean isStalled) {
    WorkerId worker = batch.worker();
    boolean usesNetwork = batch.first().stage().usesNetwork();
    if ((usesNetwork && load.networkMayDelay(worker) && isLimitedByLink(batch.first(), worker))
        || (!hasWork
            && now.getAsLong() - batch.startedAt() < LONGEST_WAIT.toNanos()
            && (!load.isComputing(worker) || (usesNetwork && load.isTransferring(worker))))) {
      return Activity.WAITING;
    }
    boolean isKnownToBeWell =
        load.activity(worker).process() != 0 && load.speed(worker) >= LEAST_NORMAL_SPEED;
    return isKnownToBeWell && !isStalled ? Activity.COMPUTING : Activity.UNEXPLAINED;
  }
}
