package io.stowage.coordinator.adaptive;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.CopiesUnderWay;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.dispatch.TaskDispatcher;
import io.stowage.coordinator.progress.PlanProgress;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.transform.TransformationMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Chooses the stages of the next wave, or changes the plan where they cannot run as it is. It runs
 * only the small stages whose rows that choice needs. An instance serves one plan.
 */
final class WavePlanner {
  private final AttemptDataTracker data;
  private final OptimizerSettings settings;
  private final AdaptiveThresholds thresholds;
  private final TaskDispatcher dispatcher;
  private final CopiesUnderWay copies;
  private final AttemptAccounts accounts;
  private final FinishedStageListener listener;
  private final PlanProgress progress;
  private final IntSupplier otherIds;
  private final List<StageExecution> running;
  private final KeysFirstPlanner keysFirst;
  private final MidQueryReplanner ofJob;
  private final MidQueryReplanner replanner;

  /**
   * What stays the same for a whole attempt.
   *
   * @param otherIds gives ids to stages that are not in the job's plan
   * @param running the stages that run now, which the caller keeps up to date
   */
  record Attempt(
      AdaptivePlanRunner.Context context,
      TaskDispatcher dispatcher,
      CopiesUnderWay copies,
      AttemptAccounts accounts,
      FinishedStageListener listener,
      PlanProgress progress,
      IntSupplier otherIds,
      List<StageExecution> running) {}

  /** Leaves a transformed plan, also from within the round of a recursion. */
  static final class PlainPlanNeeded extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** {@code replanner} is the job's own, or that of the round of a recursion that is running. */
  WavePlanner(
      Attempt attempt,
      KeysFirstPlanner keysFirst,
      MidQueryReplanner ofJob,
      MidQueryReplanner replanner) {
    data = attempt.context().data();
    settings = attempt.context().settings();
    thresholds = attempt.context().thresholds();
    dispatcher = attempt.dispatcher();
    copies = attempt.copies();
    accounts = attempt.accounts();
    listener = attempt.listener();
    progress = attempt.progress();
    otherIds = attempt.otherIds();
    running = attempt.running();
    this.keysFirst = keysFirst;
    this.ofJob = ofJob;
    this.replanner = replanner;
  }

  List<ReadyFragmentFinder.Fragment> readyFragments() {
    List<ReadyFragmentFinder.Fragment> ready =
        ReadyFragmentFinder.ready(
            replanner.plan(), replanner.finished(), newAdapter()::isInputReady);
    return Stream.concat(inputsWorthMeasuring(ready), ready.stream())
        .filter(
            fragment ->
                accounts.repaying().isEmpty()
                    || accounts.repaying().stream()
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
        .filter(_ -> accounts.mayDepartFromPlan())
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
  Optional<List<StageExecution>> nextWave(List<ReadyFragmentFinder.Fragment> ready)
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
        if (!accounts.isSureToFinish()) {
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
      accounts.countRows(input, bytes);
      decision = newAdapter().decide(fragment);
    }
    return decision;
  }

  private void add(FragmentDecision.Launch launch, List<StageExecution> wave) {
    replanner.adopt(launch);
    accounts.budget().reserve(launch.stage(), launch.assignments());
    dispatcher.taskPlacement().footprint().addTasks(launch.assignments().size());
    wave.add(
        new StageExecution(
            idFor(launch.stage(), wave.size()),
            launch.stage(),
            launch.sampling(),
            launch.assignments()));
  }

  @SuppressWarnings("ReferenceEquality")
  private int idFor(PhysicalPlan stage, int offset) {
    return replanner == ofJob
        ? replanner.idFor(stage, offset)
        : ReadyFragmentFinder.idOf(replanner.plan(), stage).orElseGet(otherIds::getAsInt);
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
      accounts.budget().extras().addKeyFilter(semiJoin.operator());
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
    dispatcher.taskPlacement().footprint().addTasks(launch.assignments().size());
    dispatcher.run(List.of(stage), thresholds.relayLimits());
    accounts.charge(List.of(stage));
    progress.sideStageFinished(stage, accounts.budget().measured());
    return stage;
  }

  private boolean passesGuard(FragmentDecision.Launch launch, List<StageExecution> wave)
      throws InterruptedException {
    return accounts.admit(
        launch,
        ofJob,
        Stream.concat(running.stream(), wave.stream()).map(StageExecution::plan).toList());
  }

  /** The naive plan runs everything, or the byte bound would depend on the order of its stages. */
  Set<PhysicalPlan> needlessFragments() {
    return settings.planner() == PlannerMode.NAIVE
        ? Set.of()
        : NeedlessFragmentFinder.of(
            replanner.plan(),
            id -> replanner.finished().contains(id) && data.stage(id).output().rows() == 0,
            this::maySkip);
  }

  /** Later rounds read the subplans of a recursion's round. */
  @SuppressWarnings("ReferenceEquality")
  private boolean maySkip(int outputId) {
    return !listener.reads(outputId)
        && replanner == ofJob
        && accounts.mayDepartFromPlan()
        && !(replanner.plan().materialized(outputId).operator() instanceof RecursiveRows);
  }

  private AdaptiveFragmentDecider newAdapter() {
    boolean mayBroadcast =
        settings.broadcast()
            && settings.planner() != PlannerMode.NAIVE
            && accounts.mayDepartFromPlan();
    return new AdaptiveFragmentDecider(
        data, copies, accounts.budget(), dispatcher.taskPlacement(), thresholds, mayBroadcast);
  }
}
