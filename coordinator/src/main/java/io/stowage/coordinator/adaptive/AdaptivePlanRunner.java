package io.stowage.coordinator.adaptive;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.CopiesUnderWay;
import io.stowage.coordinator.dispatch.DispatchClock;
import io.stowage.coordinator.dispatch.ExchangeRequestBudget;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.dispatch.TaskDispatcher;
import io.stowage.coordinator.progress.PlanProgress;
import io.stowage.coordinator.taskplanning.UndeclaredPartitions;
import io.stowage.coordinator.taskplanning.WorkEstimate;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.MaterializedScan;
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
import io.stowage.model.table.SecondLayout;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.transform.TransformationMode;
import io.stowage.protocol.engine.AttemptExecution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
  private final CopiesUnderWay copies;
  private final InPlaceRowCounter counter;
  private ShuffleBudget budget;
  private final ClusterShape cluster;
  private final DispatchClock clock;
  private final FinishedStageListener listener;
  private MidQueryReplanner ofJob;
  private KeysFirstPlanner keysFirst;

  /** Present while the job runs a transformed plan. */
  private Optional<TransformedPlanGuard> guard;

  /** The finished stages of which the listener must not hear yet, since the plan may give way. */
  private final List<StageExecution> unannounced = new ArrayList<>();

  /** The subplans that must run first and unchanged, to save what a transformed plan has moved. */
  private final Set<Integer> repaying = new HashSet<>();

  /** That of the job, or of the round of a recursion that is running. */
  private MidQueryReplanner replanner;

  private final PlanProgress progress;
  private TaskCounters counters = TaskCounters.ZERO;
  private final List<StageExecution> running = new ArrayList<>();
  private long excessBytes;
  private OptionalLong bytesGivenUp = OptionalLong.empty();
  private int nextOtherId = FIRST_OTHER_ID;

  /**
   * What an attempt works with.
   *
   * @param data the inputs that Begin pinned
   * @param firstTask the lowest task id that the attempt has not used yet
   * @param plain for a transformed plan, the one whose byte bound it must keep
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
      ExtraOperators extras,
      Optional<JobPlan> plain) {}

  private AdaptivePlanRunner(
      JobPlan plan, Context context, FinishedStageListener listener, PlanProgress progress) {
    this.listener = listener;
    this.progress = progress;
    attempt = context.attempt();
    data = context.data();
    settings = context.settings();
    thresholds = context.thresholds();
    copies = new CopiesUnderWay(data, context.execution());
    dispatcher =
        new TaskDispatcher(
            attempt,
            context.execution(),
            data,
            context.requests(),
            context.clock(),
            context.firstTask(),
            progress);
    // A second layout lies on the first two members of a copyset. A third writer would add a copy.
    boolean writesLayout =
        plan.root().operator() instanceof TableWrite root
            && SecondLayout.isStoredName(root.write().table());
    dispatcher
        .taskPlacement()
        .footprint()
        .expect(WorkEstimate.of(plan, data), writesLayout ? Duration.ZERO : thresholds.briefWork());
    counter =
        new InPlaceRowCounter(
            data, dispatcher, thresholds.relayLimits(), () -> nextOtherId++, this::count);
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
    keysFirst = newKeysFirstPlanner();
    ofJob = new MidQueryReplanner(plan, data, cluster, settings, clock);
    ofJob.narrowScans();
    replanner = ofJob;
    guard =
        context
            .plain()
            .map(
                plain ->
                    new TransformedPlanGuard(plain, data, dispatcher.taskPlacement(), counter));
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
      return runner.finish(runner.runJob());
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

  /** Leaves a transformed plan, also from within the round of a recursion. */
  private static final class PlainPlanNeeded extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private StageExecution runJob() throws InterruptedException {
    Predicate<StageExecution> isLast = stage -> isRoot(stage.plan());
    try {
      return runUntil(isLast, Set.of());
    } catch (PlainPlanNeeded e) {
      giveWay();
      return runUntil(isLast, Set.of());
    }
  }

  private boolean isRoot(PhysicalPlan stage) {
    return ReadyFragmentFinder.isSame(stage, ofJob.plan().root());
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
      Optional<List<StageExecution>> launched = nextWave(ready);
      if (launched.isEmpty()) {
        continue;
      }
      List<StageExecution> next = launched.get();
      Set<Integer> joinedInPlace = ReadyFragmentFinder.joinedInPlace(replanner.plan());
      next.stream()
          .filter(stage -> joinedInPlace.contains(stage.id()))
          .forEach(StageExecution::markJoinedInPlace);
      running.addAll(next);
      progress.waveStarted(ofJob.plan(), running.size());
      if (!budget.extras().isPatch()) {
        next.forEach(stage -> stage.payFrom(bytes -> tryGrant(stage, bytes)));
      } else if (next.stream()
          .anyMatch(stage -> budget.moved(stage.plan(), stage.assignments()) > 0)) {
        budget
            .extras()
            .requireSureToFinish(
                ReadyFragmentFinder.notStarted(
                    replanner.plan(),
                    replanner.finished(),
                    Lists.transform(running, StageExecution::plan)));
      }
      announceStages();
      dispatcher.start(next, thresholds.relayLimits());
      List<StageExecution> wave = dispatcher.awaitStages();
      running.removeAll(wave);
      excessBytes += budget.charge(wave);
      wave.forEach(this::count);
      guard.ifPresent(it -> it.learnFrom(budget.measured()));
      unannounced.addAll(wave);
      announceStages();
      progress.waveFinished(
          wave,
          budget.measured(),
          counters.withShuffledBytes(
              repaying.isEmpty() ? budget.shuffledBytes() : progress.counters().shuffledBytes()),
          repaying.isEmpty() ? naiveBytes() : progress.naiveBytes());
      if (isLast.test(wave.getLast())) {
        return wave.getLast();
      }
      settleIfRepaid(wave);
      replanner.advance(
          wave, running, repaying.isEmpty() ? thresholds.replanning() : Duration.ZERO);
      stopNeedlessStages(kept);
      dispatcher.retireAllBut(
          Sets.union(kept, ReadyFragmentFinder.stillRead(replanner.plan(), replanner.finished())),
          thresholds.workerMemory() / LINGERING_OUTPUTS);
    }
    throw new StowageException(
        SqlState.INTERNAL_ERROR,
        "the job was re-planned %d times without coming to an end".formatted(MOST_STEPS));
  }

  private boolean tryGrant(StageExecution stage, long bytes) {
    if (guard.filter(it -> bytes > it.spareBytes()).isPresent()
        || !repaying.isEmpty()
        || !budget.tryGrant(stage.plan(), bytes)) {
      return false;
    }
    guard.ifPresent(it -> it.grant(bytes));
    return true;
  }

  private long naiveBytes() {
    return guard.map(TransformedPlanGuard::naiveBytes).orElseGet(budget::naiveBytes);
  }

  private void announceStages() throws InterruptedException {
    while (!unannounced.isEmpty() && guard.map(TransformedPlanGuard::isSureToFinish).orElse(true)) {
      listener.finished(unannounced.removeFirst(), dispatcher, data, thresholds);
    }
  }

  /** Drops the transformed plan and all that it has computed, and starts the plain plan. */
  private void giveWay() {
    TransformedPlanGuard.Takeover plain = guard.orElseThrow().giveWay();
    guard = Optional.empty();
    unannounced.clear();
    dispatcher.discardStages();
    budget = plain.budget();
    bytesGivenUp = OptionalLong.of(budget.shuffledBytes());
    repaying.addAll(plain.repaying());
    ofJob = ofJob.restartedWith(plain.plan());
    // This makes new nodes, and savings are proven only for the old ones.
    ofJob.narrowScansExceptIn(repaying);
    replanner = ofJob;
    keysFirst = newKeysFirstPlanner();
    progress.transformationsGivenUp();
  }

  private KeysFirstPlanner newKeysFirstPlanner() {
    return new KeysFirstPlanner(
        data,
        cluster.workers(),
        thresholds.filteredRows(),
        settings.transformations() == TransformationMode.ALWAYS);
  }

  /** Gives up the running stages whose rows could only meet an input that has turned out empty. */
  private void stopNeedlessStages(Set<Integer> kept) throws InterruptedException {
    Set<PhysicalPlan> needless = running.isEmpty() ? Set.of() : needlessFragments();
    for (int i = 0; i < running.size(); i++) {
      StageExecution stage = running.get(i);
      if (!listener.reads(stage.id())
          && !kept.contains(stage.id())
          && NeedlessFragmentFinder.isNeedless(stage.id(), replanner.plan(), needless)) {
        running.set(i, dispatcher.replaceByEmpty(stage));
        budget.chargeAbandoned(stage);
      }
    }
  }

  private void settleIfRepaid(List<StageExecution> wave) {
    if (!repaying.isEmpty()) {
      wave.forEach(stage -> repaying.remove(stage.id()));
      excessBytes += repaying.isEmpty() ? budget.settle() : 0;
    }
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
      replanner.narrowScans();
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
    List<ReadyFragmentFinder.Fragment> ready =
        ReadyFragmentFinder.ready(
            replanner.plan(), replanner.finished(), newAdapter()::isInputReady);
    return Stream.concat(inputsWorthMeasuring(ready), ready.stream())
        .filter(
            fragment ->
                repaying.isEmpty()
                    || repaying.stream()
                        .flatMap(id -> replanner.plan().materialized(id).nodes())
                        .anyMatch(node -> ReadyFragmentFinder.isSame(node, fragment.plan())))
        .filter(
            fragment ->
                running.stream()
                    .flatMap(stage -> stage.plan().nodes())
                    .noneMatch(node -> ReadyFragmentFinder.isSame(node, fragment.plan())))
        .toList();
  }

  private Stream<ReadyFragmentFinder.Fragment> inputsWorthMeasuring(
      List<ReadyFragmentFinder.Fragment> ready) {
    return ReadyFragmentFinder.notStarted(
            replanner.plan(),
            Sets.union(replanner.finished(), RecursionRounds.repeatedIn(replanner.plan())),
            Lists.transform(ready, ReadyFragmentFinder.Fragment::plan))
        .stream()
        .filter(_ -> !budget.extras().isPatch() && repaying.isEmpty())
        .flatMap(
            node ->
                NeedlessFragmentFinder.inputsWorthMeasuring(
                    node, replanner.plan(), this::isAvailable))
        .map(input -> new ReadyFragmentFinder.Fragment(input, Optional.empty()));
  }

  private boolean isAvailable(PhysicalPlan node) {
    return node.operator() instanceof MaterializedScan scan
        ? replanner.finished().contains(scan.outputId())
        : node.input().operator() instanceof MaterializedScan
            && isAvailable(node.input())
            && newAdapter().isInputReady(node);
  }

  /**
   * The stages that may run now beside the running ones; absent if the plan had to change first.
   */
  private Optional<List<StageExecution>> nextWave(List<ReadyFragmentFinder.Fragment> ready)
      throws InterruptedException {
    dispatcher.recomputeLostOutputs(
        ready.stream()
            .flatMap(fragment -> ReadyFragmentFinder.materializedInputs(fragment.plan()).stream())
            .distinct()
            .toList());
    Set<PhysicalPlan> needless = needlessFragments();
    Optional<PhysicalPlan> window =
        ready.stream()
            .map(ReadyFragmentFinder.Fragment::plan)
            .filter(fragment -> !needless.contains(fragment))
            .flatMap(PhysicalPlan::nodes)
            .filter(WindowSummaries::lacksSummary)
            .findFirst();
    if (window.isPresent()) {
      replanner.attach(runAside(WindowSummaries.stageFor(window.get())), window.get());
      return Optional.empty();
    }
    List<StageExecution> wave = new ArrayList<>();
    for (ReadyFragmentFinder.Fragment fragment : launchFiltered(ready, needless, wave)) {
      FragmentDecision decision =
          needless.contains(fragment.plan()) ? newAdapter().skip(fragment) : decide(fragment);
      if (decision instanceof FragmentDecision.Launch launch && !passesGuard(launch, wave)) {
        if (!guard.orElseThrow().isSureToFinish()) {
          // What other stages measure may yet allow it.
          continue;
        }
        decision =
            new FragmentDecision.RefuseBroadcast(
                newAdapter().costliestBroadcast(launch.stage(), launch.assignments()));
      }
      if (decision instanceof FragmentDecision.Launch launch) {
        add(launch, wave);
      } else if (wave.isEmpty() && decision instanceof FragmentDecision.Replan replan) {
        replanner.apply(replan, thresholds.replanning());
        return Optional.empty();
      }
    }
    if (wave.isEmpty() && running.isEmpty()) {
      if (keysFirst.stopWaiting()) {
        return Optional.empty();
      }
      throw new PlainPlanNeeded();
    }
    return Optional.of(wave);
  }

  private FragmentDecision decide(ReadyFragmentFinder.Fragment fragment)
      throws InterruptedException {
    FragmentDecision decision = newAdapter().decide(fragment);
    while (decision instanceof FragmentDecision.CountRows(PhysicalPlan input, long bytes)) {
      budget.recordLowerBound(input, counter.firstRows(input, bytes));
      decision = newAdapter().decide(fragment);
    }
    return decision;
  }

  private void add(FragmentDecision.Launch launch, List<StageExecution> wave) {
    replanner.adopt(launch);
    budget.reserve(launch.stage(), launch.assignments());
    wave.add(
        new StageExecution(
            idFor(launch.stage(), wave.size()),
            launch.stage(),
            launch.sampling(),
            launch.assignments()));
  }

  /**
   * Starts an empty wave with the inputs that their partners' keys filter, as far as the budget
   * pays for sending those. Returns the other fragments that should run now.
   */
  @SuppressWarnings("ReferenceEquality")
  private List<ReadyFragmentFinder.Fragment> launchFiltered(
      List<ReadyFragmentFinder.Fragment> ready,
      Set<PhysicalPlan> needless,
      List<StageExecution> wave)
      throws InterruptedException {
    if (!newAdapter().mayBroadcast()
        || replanner != ofJob
        || settings.transformations() == TransformationMode.OFF) {
      return ready;
    }
    List<PhysicalPlan> needed =
        ReadyFragmentFinder.notStarted(
                replanner.plan(),
                Sets.union(replanner.finished(), RecursionRounds.repeatedIn(replanner.plan())),
                Lists.transform(running, StageExecution::plan))
            .stream()
            .filter(node -> node.inputs().stream().noneMatch(needless::contains))
            .toList();
    return keysFirst.launch(replanner, needed, ready, new FiltersOfWave(wave));
  }

  /** Runs the stages of key filters with the job's own dispatcher and budget. */
  private final class FiltersOfWave implements KeysFirstPlanner.FilterRunner {
    private final List<StageExecution> wave;

    FiltersOfWave(List<StageExecution> wave) {
      this.wave = wave;
    }

    @Override
    public boolean isInputReady(PhysicalPlan exchange) {
      return newAdapter().isInputReady(exchange);
    }

    @Override
    public StageExecution readKeys(PhysicalPlan stage) throws InterruptedException {
      dispatcher.recomputeLostOutputs(List.copyOf(ReadyFragmentFinder.materializedInputs(stage)));
      return runAside(stage);
    }

    @Override
    public boolean tryLaunch(ReadyFragmentFinder.Fragment filtered) throws InterruptedException {
      PhysicalPlan semiJoin = filtered.plan();
      dispatcher.recomputeLostOutputs(
          List.copyOf(ReadyFragmentFinder.materializedInputs(semiJoin)));
      budget.extras().addKeyFilter(semiJoin.operator());
      if (decide(filtered) instanceof FragmentDecision.Launch planned
          && ReadyFragmentFinder.isSame(planned.subtree(), semiJoin)) {
        var launch =
            new FragmentDecision.Launch(
                semiJoin.input(), planned.stage(), planned.assignments(), planned.sampling());
        if (replanner.mayAdopt(launch) && passesGuard(launch, wave)) {
          add(launch, wave);
          return true;
        }
      }
      return false;
    }
  }

  /** Runs a stage that another one needs first. Its rows are read where they are. */
  private StageExecution runAside(PhysicalPlan plan) throws InterruptedException {
    var launch =
        (FragmentDecision.Launch)
            newAdapter().decide(new ReadyFragmentFinder.Fragment(plan, Optional.empty()));
    var stage = new StageExecution(idFor(plan, 0), plan, Optional.empty(), launch.assignments());
    dispatcher.run(List.of(stage), thresholds.relayLimits());
    excessBytes += budget.charge(List.of(stage));
    count(stage);
    progress.sideStageFinished(stage, budget.measured());
    return stage;
  }

  private boolean passesGuard(FragmentDecision.Launch launch, List<StageExecution> wave)
      throws InterruptedException {
    return guard.isEmpty()
        || guard
            .get()
            .admit(
                launch,
                budget.moved(launch.stage(), launch.assignments()),
                ofJob,
                Stream.concat(running.stream(), wave.stream()).map(StageExecution::plan).toList());
  }

  /** The naive plan runs everything, or the byte bound would depend on the order of its stages. */
  private Set<PhysicalPlan> needlessFragments() {
    return settings.planner() == PlannerMode.NAIVE
        ? Set.of()
        : NeedlessFragmentFinder.of(
            replanner.plan(),
            id -> replanner.finished().contains(id) && data.stage(id).output().rows() == 0,
            this::maySkip);
  }

  /**
   * Later rounds read the subplans of a recursion's round. A patch, and a plan that has taken over,
   * count on the bytes that theirs save.
   */
  @SuppressWarnings("ReferenceEquality")
  private boolean maySkip(int outputId) {
    return !listener.reads(outputId)
        && replanner == ofJob
        && !budget.extras().isPatch()
        && repaying.isEmpty()
        && !(replanner.plan().materialized(outputId).operator() instanceof RecursiveRows);
  }

  private AdaptiveFragmentDecider newAdapter() {
    boolean mayBroadcast =
        settings.broadcast()
            && settings.planner() != PlannerMode.NAIVE
            && !budget.extras().isPatch()
            && repaying.isEmpty();
    return new AdaptiveFragmentDecider(
        data, copies, budget, dispatcher.taskPlacement(), thresholds, mayBroadcast);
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
    return new ExecutedPlan(
        output, replanner.plan(), budget.measured(), jobMetrics(last), bytesGivenUp);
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
        naiveBytes(),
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
        Optional.empty(),
        data.group().id());
  }
}
