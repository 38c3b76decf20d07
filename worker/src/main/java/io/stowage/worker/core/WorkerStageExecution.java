package io.stowage.worker.core;

import io.stowage.execution.operator.CancellationToken;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.execution.task.OperatorOutputObserver;
import io.stowage.execution.task.StageTaskRunner;
import io.stowage.execution.task.TaskInputOutput;
import io.stowage.execution.task.TaskResult;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.PlannedExchange;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
import io.stowage.protocol.engine.SurrenderedTasks;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.engine.WorkerActivity;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.worker.exchange.ExchangeContext;
import io.stowage.worker.exchange.SenderCalls;
import io.stowage.worker.exchange.StageShuffleInputs;
import io.stowage.worker.output.RowBuckets;
import io.stowage.worker.output.TaskOutputBuffer;
import io.stowage.worker.replica.ComputedCopyMode;
import io.stowage.worker.replica.OutputFileReplicator;
import io.stowage.worker.replica.ReplicationBatcher;
import io.stowage.worker.replica.WritingTask;
import io.stowage.worker.scheduler.JobShare;
import io.stowage.worker.scheduler.TaskScheduler;
import io.stowage.worker.text.ResultRowFormatter;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one stage that arrived in one request. A task is with the scheduler only while
 * it computes: its input is downloaded before that, and its files are synced and replicated
 * afterwards.
 */
final class WorkerStageExecution {
  private final StageExecutionServices services;
  private final WorkerAttemptState attempt;
  private final Stage stage;
  private final List<Task> tasks;
  private final TaskBatchRecord batch;
  private final CancellationToken cancellation = new CancellationToken();
  private final SenderCalls senders;
  private final StageShuffleInputs inputs;
  private final StageTaskRunner runner;
  private final ReplicationBatcher replicationBatcher;
  private final AtomicInteger computedTasks = new AtomicInteger();
  private final Set<TaskCheckpoint> started = ConcurrentHashMap.newKeySet();
  private volatile @Nullable TaskFault jobError;

  private record Run(TaskResult result, WritingTask writing) {}

  /** A task that has finished computing, and whose files are being replicated. */
  private record Computed(
      TaskResult result,
      CompletableFuture<OutputFileReplicator.DurableFiles> durable,
      TaskStopwatch watch) {
    CompletableFuture<TaskOutcome> outcome() {
      return durable.thenApply(
          safe ->
              new TaskOutcome.Done(
                  result.reportWith(safe.files(), safe.replicaBytes()).timed(watch.stop())));
    }
  }

  WorkerStageExecution(
      StageExecutionServices services, WorkerAttemptState attempt, Stage stage, List<Task> tasks) {
    this.services = services;
    this.attempt = attempt;
    this.stage = stage;
    this.tasks = tasks;
    this.batch = attempt.newBatch(stage);
    this.senders = attempt.senderCalls(tasks.getFirst().id());
    this.inputs =
        new StageShuffleInputs(
            stage,
            tasks,
            new ExchangeContext(
                services.self(),
                services.workers(),
                attempt.outputs(),
                attempt.interrupted(),
                senders,
                services.space(),
                services.transfers(),
                cancellation,
                services.spec().computedCopies() == ComputedCopyMode.ALWAYS));
    this.runner = new StageTaskRunner(stage, services.resources());
    this.replicationBatcher = new ReplicationBatcher(services.replicator());
  }

  /** The tasks stop if the result is cancelled, or failed from outside. */
  CompletableFuture<List<TaskOutcome>> start() {
    JobShare share = attempt.shareOf(stage.tempQuota().user(), stage.scheduling());
    inputs.startDownloads();
    List<CompletableFuture<Computed>> computed =
        tasks.stream()
            .map(task -> start(task, task.isRepeat() ? attempt.shareOfRepeats(stage) : share))
            .toList();
    List<CompletableFuture<TaskOutcome>> outcomes =
        computed.stream()
            .map(each -> each.thenCompose(Computed::outcome).exceptionally(this::failed))
            .toList();
    CompletableFuture<?> freed =
        FutureCombinators.allOf(computed).handle((_, _) -> finishComputing());
    CompletableFuture<List<TaskOutcome>> result =
        CompletableFuture.allOf(freed, FutureCombinators.allOf(outcomes))
            .thenApply(_ -> outcomes.stream().map(CompletableFuture::resultNow).toList());
    var _ =
        result.whenComplete(
            (_, _) -> {
              cancellation.cancel();
              inputs.stopDownloads();
              attempt.forgetSenderCalls(tasks.getFirst().id());
            });
    return attempt.watch(result);
  }

  private CompletableFuture<Computed> start(Task task, JobShare share) {
    TaskStopwatch watch = new TaskStopwatch();
    return services
        .awaitedTransfers()
        .add(inputs.arrival(task))
        .thenCompose(
            _ -> {
              watch.inputArrived();
              return services
                  .scheduler()
                  .submit(
                      share,
                      cancellation,
                      checkpoint -> watch.computing(checkpoint, () -> compute(task, checkpoint)));
            })
        .thenApply(run -> replicate(run, watch));
  }

  boolean has(long attemptNumber, List<Integer> ids) {
    return stage.attempt() == attemptNumber
        && tasks.stream().anyMatch(task -> ids.contains(task.id()));
  }

  /** A task whose input is still on its way is kept, since that would have to be sent twice. */
  SurrenderedTasks surrender(List<Integer> ids, int atLeast) {
    Set<Integer> offered = Set.copyOf(ids);
    List<Task> given =
        batch.surrender(
            tasks.stream()
                .filter(
                    task ->
                        offered.contains(task.id())
                            && inputs.arrival(task).state() == Future.State.SUCCESS)
                .toList(),
            atLeast);
    return new SurrenderedTasks(
        given.stream().map(Task::id).toList(), given.stream().mapToLong(inputs::discard).sum());
  }

  WorkerActivity.StageProgress progress(TaskScheduler.Stalls stalls) {
    return new WorkerActivity.StageProgress(
        stage.attempt(),
        stage.id(),
        computedTasks.get(),
        runner.scannedRows(),
        stalls.affect(cancellation),
        started.stream().mapToLong(TaskCheckpoint::diskWaitNanos).sum() / 1_000_000,
        fetchingTasks(),
        senders.awaitedSenders());
  }

  private int fetchingTasks() {
    return (int) tasks.stream().filter(task -> !inputs.arrival(task).isDone()).count();
  }

  private Run compute(Task task, TaskCheckpoint checkpoint) {
    WritingTask writing = services.replicator().begin(stage, task, checkpoint);
    batch.start(task);
    started.add(checkpoint);
    TaskOutputBuffer output = newOutput(checkpoint);
    boolean held = false;
    try {
      OperatorOutputObserver observer = services.observers().of(stage, task);
      TaskResult result =
          runner.run(
              task,
              new TaskInputOutput(
                  inputs.of(task),
                  output::append,
                  checkpoint,
                  observer,
                  ResultRowFormatter::writeCsv),
              writing.sink());
      writing.finished(result);
      if (!stage.plan().operator().writesFiles()) {
        output.finish();
        attempt.outputs().add(task.id(), output);
        held = true;
      }
      computedTasks.incrementAndGet();

      TaskReport report = result.report().plus(inputs.charge(task));
      if (held) {
        batch.madeOutput(report);
      }
      return new Run(new TaskResult(report, result.written()), writing);
    } catch (RuntimeException e) {
      writing.failed();
      throw e;
    } finally {
      if (!held) {
        output.close();
      }
    }
  }

  private TaskOutputBuffer newOutput(TaskCheckpoint checkpoint) {
    PhysicalPlan plan = stage.plan();
    long splitBytes = PlannedExchange.splitBytes(services.spec().memory(), services.spec().cores());
    return stage
        .sampling()
        .flatMap(Stage.Sampling::exchange)
        .filter(_ -> plan.delivered().order().isEmpty())
        .map(
            it ->
                TaskOutputBuffer.forExchange(
                    plan.columns(),
                    it,
                    it.grouped() && !services.pressure().bytesAreScarce()
                        ? plan.estimate().rows()
                        : RowBuckets.rowsToPlanFor(plan.estimate(), splitBytes),
                    services.space(),
                    checkpoint))
        .orElseGet(
            () ->
                new TaskOutputBuffer(
                    ColumnPositions.types(plan.columns()), services.space(), checkpoint));
  }

  /** A task's processor time is known only once its work has returned to the scheduler. */
  private Computed replicate(Run run, TaskStopwatch watch) {
    return new Computed(
        new TaskResult(run.result().report().plus(attempt.takeUsage()), run.result().written()),
        services.awaitedTransfers().add(replicationBatcher.replicate(run.writing())),
        watch);
  }

  /**
   * Turns a failure into an outcome. An error in the job itself, such as a division by zero, also
   * stops the other tasks, which then report the same error.
   */
  private TaskOutcome failed(Throwable failure) {
    TaskFault fault = Objects.requireNonNullElseGet(jobError, () -> services.faultOf(failure));
    if (fault instanceof TaskFault.JobError) {
      jobError = fault;
      cancellation.cancel();
      inputs.stopDownloads();
    }
    return new TaskOutcome.Failed(fault);
  }

  private @Nullable Void finishComputing() {
    replicationBatcher.flush();
    CloseableResource.closeAll(List.of(runner, inputs));
    return null;
  }
}
