package io.stowage.coordinator.adaptive;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.DispatchClock;
import io.stowage.coordinator.dispatch.ExchangeRequestBudget;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.dispatch.TaskDispatcher;
import io.stowage.coordinator.progress.PlanProgress;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.coordinator.taskplanning.TaskPlanner;
import io.stowage.coordinator.taskplanning.TaskPlanningResult;
import io.stowage.coordinator.taskplanning.UndeclaredPartitions;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataSize;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.protocol.engine.AttemptExecution;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Runs the plan of one attempt, in waves. A wave runs every stage whose inputs are ready, and
 * leaves each stage's output on the workers that produced it. Those outputs are then measured, and
 * the rest of the job is planned and checked again before any of their bytes move. A stage that
 * takes much longer than the others of its wave runs on beside the next.
 */
public final class AdaptivePlanRunner {
  private static final int MOST_STEPS = 10_000;

  /**
   * An output that has been read is not worth retiring if this many of its size would fit in a
   * worker's memory.
   */
  private static final int LINGERING_OUTPUTS = 32;

  /** The stages of recursions, and those that only count rows, have ids apart from the plan's. */
  private static final int FIRST_OTHER_ID = 1 << 20;

  private final long attempt;
  private final AttemptDataTracker data;
  private final OptimizerSettings settings;
  private final AdaptiveThresholds thresholds;
  private final TaskDispatcher dispatcher;
  private final ShuffleBudget budget;
  private final ClusterShape cluster;
  private final DispatchClock clock;
  private final FinishedStageListener listener;
  private final MidQueryReplanner ofJob;

  /** That of the job, or of the round of a recursion that is running. */
  private MidQueryReplanner replanner;

  private final PlanProgress progress;
  private TaskCounters counters = TaskCounters.ZERO;
  private final List<StageExecution> running = new ArrayList<>();
  private long excessBytes;
  private int nextOtherId = FIRST_OTHER_ID;

  /**
   * What an attempt works with.
   *
   * @param data the inputs that Begin pinned
   * @param firstTask the lowest task id that the attempt has not used yet
   */
  public record Context(
      long attempt,
      AttemptExecution execution,
      AttemptDataTracker data,
      OptimizerSettings settings,
      AdaptiveThresholds thresholds,
      ExchangeRequestBudget requests,
      DispatchClock clock,
      int firstTask,
      ExtraOperators extras) {}

  private AdaptivePlanRunner(
      JobPlan plan, Context context, FinishedStageListener listener, PlanProgress progress) {
    this.listener = listener;
    this.progress = progress;
    attempt = context.attempt();
    data = context.data();
    settings = context.settings();
    thresholds = context.thresholds();
    dispatcher =
        new TaskDispatcher(
            attempt,
            context.execution(),
            data,
            context.requests(),
            context.clock(),
            context.firstTask(),
            progress);
    budget = new ShuffleBudget(data, context.extras());
    ClusterShape group = data.topology().cluster(1, data.group());
    cluster =
        new ClusterShape(
            group.workers(),
            group.sliceBounds(),
            thresholds.workerMemory(),
            group.group(),
            group.widths());
    clock = context.clock();
    ofJob = new MidQueryReplanner(plan, data, cluster, settings, clock);
    replanner = ofJob;
  }

  /**
   * Runs a checked plan. The caller closes the execution when it is done with the output.
   *
   * @throws WorkersUnavailableException if another attempt may succeed where this one could not
   * @throws InterruptedException if the thread is interrupted, which is how a job is cancelled
   */
  public static ExecutedPlan run(
      JobPlan plan, Context context, FinishedStageListener listener, PlanProgress progress)
      throws InterruptedException {
    var runner = new AdaptivePlanRunner(plan, context, listener, progress);
    try {
      return runner.finish(
          runner.runUntil(
              stage -> ReadyFragmentFinder.isSame(stage.plan(), runner.replanner.plan().root()),
              Set.of()));
    } finally {
      runner.dispatcher.stop();
    }
  }

  /** Runs a plan whose progress nobody follows. */
  public static ExecutedPlan run(JobPlan plan, Context context) throws InterruptedException {
    return run(
        plan,
        context,
        FinishedStageListener.NONE,
        new PlanProgress(plan, context.data().tables(), _ -> {}));
  }

  /** Runs waves up to a last stage. {@code kept} are outputs that only later plans will read. */
  private StageExecution runUntil(Predicate<StageExecution> isLast, Set<Integer> kept)
      throws InterruptedException {
    for (int step = 0; step < MOST_STEPS; step++) {
      List<ReadyFragmentFinder.Fragment> ready = readyFragments();
      if (ready.isEmpty() && running.isEmpty()) {
        runRecursion();
        continue;
      }
      List<StageExecution> next = nextWave(ready);
      if (next.isEmpty() && (!ready.isEmpty() || running.isEmpty())) {
        continue;
      }
      running.addAll(next);
      progress.waveStarted(ofJob.plan(), running.size());
      if (!budget.extras().isPatch()) {
        next.forEach(stage -> stage.payFrom(bytes -> budget.tryGrant(stage.plan(), bytes)));
      } else if (next.stream()
          .anyMatch(stage -> budget.moved(stage.plan(), stage.assignments()) > 0)) {
        budget
            .extras()
            .requireSureToFinish(
                ReadyFragmentFinder.notStarted(replanner.plan(), replanner.finished(), running));
      }
      dispatcher.start(next, thresholds.relayLimits());
      List<StageExecution> wave = dispatcher.awaitStages();
      running.removeAll(wave);
      excessBytes += budget.charge(wave);
      for (StageExecution stage : wave) {
        count(stage);
        listener.finished(stage, dispatcher, data, thresholds);
      }
      progress.waveFinished(
          wave,
          budget.measured(),
          counters.withShuffledBytes(budget.shuffledBytes()),
          budget.naiveBytes());
      if (isLast.test(wave.getLast())) {
        return wave.getLast();
      }
      replanner.advance(wave, running, thresholds.replanning());
      dispatcher.retireAllBut(
          Sets.union(kept, ReadyFragmentFinder.stillRead(replanner.plan(), replanner.finished())),
          thresholds.workerMemory() / LINGERING_OUTPUTS);
    }
    throw new StowageException(
        SqlState.INTERNAL_ERROR,
        "the job was re-planned %d times without coming to an end".formatted(MOST_STEPS));
  }

  /** Nothing else can run, so all that the first unfinished recursion reads has finished. */
  private void runRecursion() throws InterruptedException {
    for (var entry : ofJob.plan().materialized().entrySet()) {
      int id = entry.getKey();
      if (entry.getValue().operator() instanceof RecursiveRows rows
          && rows.rounds().isPresent()
          && !ofJob.finished().contains(id)) {
        new RecursionRounds(ofJob.plan(), rows, new RoundsOfJob()).run(id);
        ofJob.supply(Map.of(id, RecursionRounds.describing(data.stage(id), rows)), true);
        return;
      }
    }
  }

  /** Runs the rounds of a recursion with the job's own dispatcher and budget. */
  private final class RoundsOfJob implements RecursionRounds.RoundRunner {
    @Override
    public int newOutputId() {
      return nextOtherId++;
    }

    @Override
    public StageExecution stage(int id) {
      return data.stage(id);
    }

    @Override
    public void run(JobPlan plan, Set<Integer> finished, boolean isPlanned, Set<Integer> kept)
        throws InterruptedException {
      Set<Integer> last = ReadyFragmentFinder.materializedInputs(plan.root());
      replanner = new MidQueryReplanner(plan, data, cluster, settings, clock);
      replanner.supply(Maps.filterKeys(plan.materialized(), finished::contains), !isPlanned);
      var _ =
          runUntil(
              stage -> last.contains(stage.id()),
              Sets.union(kept, ReadyFragmentFinder.stillRead(ofJob.plan(), ofJob.finished())));
      replanner = ofJob;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private int idFor(PhysicalPlan stage, int offset) {
    return replanner == ofJob
        ? replanner.idFor(stage, offset)
        : ReadyFragmentFinder.idOf(replanner.plan(), stage).orElseGet(() -> nextOtherId++);
  }

  private List<ReadyFragmentFinder.Fragment> readyFragments() {
    return ReadyFragmentFinder.ready(
            replanner.plan(), replanner.finished(), newAdapter()::isInputReady)
        .stream()
        .filter(
            fragment ->
                running.stream()
                    .flatMap(stage -> stage.plan().nodes())
                    .noneMatch(node -> ReadyFragmentFinder.isSame(node, fragment.plan())))
        .toList();
  }

  /** The stages that may run now; none if the plan had to change first. */
  private List<StageExecution> nextWave(List<ReadyFragmentFinder.Fragment> ready)
      throws InterruptedException {
    dispatcher.recomputeLostOutputs(
        ready.stream()
            .flatMap(fragment -> ReadyFragmentFinder.materializedInputs(fragment.plan()).stream())
            .distinct()
            .toList());
    Set<PhysicalPlan> needless = needlessFragments();
    List<StageExecution> wave = new ArrayList<>();
    for (ReadyFragmentFinder.Fragment fragment : ready) {
      FragmentDecision decision =
          needless.contains(fragment.plan())
              ? newAdapter().skip(fragment)
              : newAdapter().decide(fragment);
      while (decision instanceof FragmentDecision.CountRows(PhysicalPlan input, long bytes)) {
        countFirstRows(input, bytes);
        decision = newAdapter().decide(fragment);
      }
      if (decision instanceof FragmentDecision.Launch launch) {
        replanner.adopt(launch);
        budget.reserve(launch.stage(), launch.assignments());
        wave.add(
            new StageExecution(
                idFor(launch.stage(), wave.size()),
                launch.stage(),
                launch.sampling(),
                launch.assignments()));
      } else if (wave.isEmpty() && decision instanceof FragmentDecision.Replan replan) {
        replanner.apply(replan, thresholds.replanning());
        break;
      }
    }
    return wave;
  }

  /** The naive plan runs everything, or the byte bound would depend on the order of its stages. */
  private Set<PhysicalPlan> needlessFragments() {
    return settings.planner() == PlannerMode.NAIVE
        ? Set.of()
        : NeedlessFragmentFinder.of(
            replanner.plan(),
            id -> replanner.finished().contains(id) && data.stage(id).output().rows() == 0);
  }

  private AdaptiveFragmentDecider newAdapter() {
    boolean mayBroadcast =
        settings.broadcast()
            && settings.planner() != PlannerMode.NAIVE
            && !budget.extras().isPatch();
    return new AdaptiveFragmentDecider(
        data, budget, dispatcher.taskPlacement(), thresholds, mayBroadcast);
  }

  /**
   * Reads the first rows of an input in place, until about {@code bytes} are proven. No rows move.
   */
  private void countFirstRows(PhysicalPlan input, long bytes) throws InterruptedException {
    DataSize shown = DataSize.ZERO;
    PhysicalPlan any = limited(input, 1);
    if (TaskPlanner.plan(any, data, dispatcher.taskPlacement(), Long.MAX_VALUE)
            instanceof TaskPlanningResult.Planned(List<TaskAssignment> assignments)
        && !assignments.isEmpty()) {
      double rowBytes = (double) input.estimate().bytes() / input.estimate().rows();
      long rowsPerTask = 1 + (long) (2 * bytes / rowBytes / assignments.size());
      StageExecution stage =
          new StageExecution(
              nextOtherId++, limited(input, rowsPerTask), Optional.empty(), assignments);
      dispatcher.run(List.of(stage), thresholds.relayLimits());
      dispatcher.release(stage);
      count(stage);
      shown =
          stage.reports().stream()
              .map(report -> report.nodes().get(1))
              .reduce(DataSize.ZERO, DataSize::plus);
    }
    budget.recordLowerBound(input, shown);
  }

  private static PhysicalPlan limited(PhysicalPlan input, long rows) {
    return new PhysicalPlan(
        new PartialLimit(rows), List.of(input), input.delivered(), input.estimate());
  }

  private void count(StageExecution stage) {
    counters =
        stage.reports().stream().map(TaskReport::counters).reduce(counters, TaskCounters::plus);
  }

  private ExecutedPlan finish(StageExecution last) throws InterruptedException {
    ExecutedPlanOutput output;
    if (data.externalSink().isPresent()) {
      output =
          new ExecutedPlanOutput.ExternalFiles(
              last.reports().stream().flatMap(report -> report.objects().stream()).toList());
    } else if (last.plan().operator() instanceof TableWrite write) {
      output = new ExecutedPlanOutput.Files(contents(write, last));
    } else {
      output = rows(last);
    }
    return new ExecutedPlan(output, replanner.plan(), budget.measured(), jobMetrics(last));
  }

  private ExecutedPlanOutput.Rows rows(StageExecution last) throws InterruptedException {
    dispatcher.recomputeLostOutputs(List.of(last.id()));
    List<TaskOutput> all = last.taskOutputs();
    List<Integer> filled =
        IntStream.range(0, all.size())
            .filter(task -> all.get(task).measure().rows() > 0)
            .boxed()
            .toList();
    return new ExecutedPlanOutput.Rows(
        ((ResultSink) last.plan().operator()).fields(),
        filled.stream().map(all::get).toList(),
        (position, lost) -> {
          dispatcher.replaceOutputs(last, filled.get(position), lost);
          return last.taskOutputs().get(filled.get(position));
        });
  }

  private TableChange.TableContents contents(TableWrite write, StageExecution stage) {
    Layout layout = write.layout();
    List<DataFile> files =
        stage.reports().stream().flatMap(report -> report.files().stream()).toList();
    if (layout.partitioning() instanceof TablePartitioning.Unpartitioned
        && write.write().partitioning().isEmpty()) {
      UndeclaredPartitions partitions =
          UndeclaredPartitions.of(stage.assignments(), files, data.slices());
      layout = layout.withPartitioning(new TablePartitioning.Unpartitioned(partitions.count()));
      files = partitions.files();
    }
    List<Field> fields = write.write().fields();
    return new TableChange.TableContents(
        fields,
        layout,
        UniqueKeyDetector.of(write.uniqueKeys(), layout, stage.reports()),
        FieldStatisticsMerger.merge(stage.reports(), fields.size()),
        files);
  }

  private JobMetrics jobMetrics(StageExecution last) {
    List<PhysicalOperator> operators =
        replanner.plan().nodes().map(PhysicalPlan::operator).toList();
    return new JobMetrics(
        0,
        replanner.time().toMillis(),
        0,
        counters.plus(dispatcher.relayed()).withShuffledBytes(budget.shuffledBytes()),
        budget.naiveBytes(),
        excessBytes + dispatcher.repeatedBytes(),
        0,
        (int) operators.stream().filter(Exchange.class::isInstance).count(),
        (int) operators.stream().filter(Sort.class::isInstance).count(),
        last.output().rows(),
        0,
        replanner.changes(),
        dispatcher.retries(),
        dispatcher.workers(),
        Optional.empty(),
        Optional.empty());
  }
}
