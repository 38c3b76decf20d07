package io.stowage.coordinator.adaptive;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.CopiesUnderWay;
import io.stowage.coordinator.dispatch.DispatchClock;
import io.stowage.coordinator.dispatch.ExchangeRequestBudget;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.dispatch.TaskDispatcher;
import io.stowage.coordinator.progress.PlanProgress;
import io.stowage.coordinator.taskplanning.WorkEstimate;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.table.SecondLayout;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.transform.TransformationMode;
import io.stowage.protocol.engine.AttemptExecution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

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

  private final AttemptDataTracker data;
  private final OptimizerSettings settings;
  private final AdaptiveThresholds thresholds;
  private final TaskDispatcher dispatcher;
  private final AttemptAccounts accounts;
  private final WavePlanner.Attempt attempt;
  private final ClusterShape cluster;
  private final DispatchClock clock;
  private final FinishedStageListener listener;
  private MidQueryReplanner ofJob;
  private KeysFirstPlanner keysFirst;

  /** The finished stages of which the listener must not hear yet, since the plan may give way. */
  private final List<StageExecution> unannounced = new ArrayList<>();

  private final PlanProgress progress;
  private final List<StageExecution> running = new ArrayList<>();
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
    data = context.data();
    settings = context.settings();
    thresholds = context.thresholds();
    var copies = new CopiesUnderWay(data, context.execution());
    dispatcher =
        new TaskDispatcher(
            context.attempt(),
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
    IntSupplier otherIds = () -> nextOtherId++;
    accounts = new AttemptAccounts(context, dispatcher, otherIds);
    attempt =
        new WavePlanner.Attempt(
            context, dispatcher, copies, accounts, listener, progress, otherIds, running);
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

  private StageExecution runJob() throws InterruptedException {
    Predicate<StageExecution> isLast = stage -> isRoot(stage.plan());
    try {
      return runUntil(ofJob, isLast, Set.of());
    } catch (WavePlanner.PlainPlanNeeded e) {
      giveWay();
      return runUntil(ofJob, isLast, Set.of());
    }
  }

  private boolean isRoot(PhysicalPlan stage) {
    return ReadyFragmentFinder.isSame(stage, ofJob.plan().root());
  }

  /** Runs waves up to a last stage. {@code kept} are outputs that only later plans will read. */
  private StageExecution runUntil(
      MidQueryReplanner replanner, Predicate<StageExecution> isLast, Set<Integer> kept)
      throws InterruptedException {
    var waves = new WavePlanner(attempt, keysFirst, ofJob, replanner);
    ShuffleBudget budget = accounts.budget();
    for (int step = 0; step < MOST_STEPS; step++) {
      List<ReadyFragmentFinder.Fragment> ready = waves.readyFragments();
      if (ready.isEmpty() && running.isEmpty()) {
        runRecursion();
        continue;
      }
      Optional<List<StageExecution>> launched = waves.nextWave(ready);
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
        next.forEach(stage -> stage.payFrom(bytes -> accounts.tryGrant(stage, bytes)));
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
      accounts.chargeWave(wave);
      unannounced.addAll(wave);
      announceStages();
      accounts.report(wave, progress);
      if (isLast.test(wave.getLast())) {
        return wave.getLast();
      }
      accounts.settleIfRepaid(wave);
      replanner.advance(
          wave, running, accounts.repaying().isEmpty() ? thresholds.replanning() : Duration.ZERO);
      if (!running.isEmpty()) {
        stopStages(waves.needlessFragments(), replanner.plan(), kept);
      }
      dispatcher.retireAllBut(
          Sets.union(kept, ReadyFragmentFinder.stillRead(replanner.plan(), replanner.finished())),
          thresholds.workerMemory() / LINGERING_OUTPUTS);
    }
    throw new StowageException(
        SqlState.INTERNAL_ERROR,
        "the job was re-planned %d times without coming to an end".formatted(MOST_STEPS));
  }

  private void announceStages() throws InterruptedException {
    while (!unannounced.isEmpty() && accounts.isSureToFinish()) {
      listener.finished(unannounced.removeFirst(), dispatcher, data, thresholds);
    }
  }

  /** Drops the transformed plan and all that it has computed, and starts the plain plan. */
  private void giveWay() {
    JobPlan plain = accounts.giveWay();
    unannounced.clear();
    dispatcher.discardStages();
    ofJob = ofJob.restartedWith(plain);
    // This makes new nodes, and savings are proven only for the old ones.
    ofJob.narrowScansExceptIn(accounts.repaying());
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
  private void stopStages(Set<PhysicalPlan> needless, JobPlan plan, Set<Integer> kept)
      throws InterruptedException {
    for (int i = 0; i < running.size(); i++) {
      StageExecution stage = running.get(i);
      if (!listener.reads(stage.id())
          && !kept.contains(stage.id())
          && NeedlessFragmentFinder.isNeedless(stage.id(), plan, needless)) {
        running.set(i, dispatcher.replaceByEmpty(stage));
        accounts.budget().chargeAbandoned(stage);
      }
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
      var replanner = new MidQueryReplanner(plan, data, cluster, settings, clock);
      replanner.narrowScans();
      replanner.supply(Maps.filterKeys(plan.materialized(), finished::contains), !isPlanned);
      var _ =
          runUntil(
              replanner,
              stage -> last.contains(stage.id()),
              Sets.union(kept, ReadyFragmentFinder.stillRead(ofJob.plan(), ofJob.finished())));
    }
  }

  private ExecutedPlan finish(StageExecution last) throws InterruptedException {
    ExecutedPlanOutput output = new LastStageOutput(data, dispatcher).of(last);
    return new ExecutedPlan(
        output,
        ofJob.plan(),
        accounts.budget().measured(),
        jobMetrics(last),
        accounts.bytesGivenUp());
  }

  private JobMetrics jobMetrics(StageExecution last) {
    List<PhysicalOperator> operators = ofJob.plan().nodes().map(PhysicalPlan::operator).toList();
    return new JobMetrics(
        0,
        ofJob.time().toMillis(),
        0,
        accounts
            .counters()
            .plus(dispatcher.relayed())
            .withShuffledBytes(accounts.budget().shuffledBytes()),
        accounts.naiveBytes(),
        accounts.excessBytes() + dispatcher.repeatedBytes(),
        0,
        (int) operators.stream().filter(Exchange.class::isInstance).count(),
        (int) operators.stream().filter(Sort.class::isInstance).count(),
        last.output().rows(),
        0,
        ofJob.changes(),
        dispatcher.retries(),
        dispatcher.workers(),
        Optional.empty(),
        Optional.empty(),
        data.group().id());
  }
}
