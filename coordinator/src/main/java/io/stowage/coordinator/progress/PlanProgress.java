package io.stowage.coordinator.progress;

import io.stowage.coordinator.dispatch.DispatchListener;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.dispatch.TaskProgress;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.DataSize;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The state of one run of a plan. The job's thread updates it, and any thread may read it. */
public final class PlanProgress implements DispatchListener {
  private static final int MOST_LOGGED_REASONS = 20;

  private final Consumer<String> log;
  private final Set<String> loggedReasons = new HashSet<>();
  private final IdentityHashMap<PhysicalPlan, OperatorActuals> actuals = new IdentityHashMap<>();
  private final TableLookup tables;
  private JobPlan plan;
  private int finishedStages;
  private int runningStages;
  private TaskProgress tasks = TaskProgress.NONE;
  private TaskCounters finishedCounters = TaskCounters.ZERO;
  private long naiveBytes;
  private int percentShown;
  private boolean gaveUpTransformations;

  public PlanProgress(JobPlan plan, TableLookup tables, Consumer<String> log) {
    this.plan = plan;
    this.tables = tables;
    this.log = log;
  }

  public synchronized void waveStarted(JobPlan current, int stages) {
    plan = current;
    runningStages = stages;
  }

  /** The job goes on with its plain plan. */
  public void transformationsGivenUp() {
    log.accept("runs without its transformations, which might shuffle more than the naive plan");
    synchronized (this) {
      gaveUpTransformations = true;
    }
  }

  @Override
  public synchronized void tasksAdvanced(TaskProgress progress) {
    tasks = progress;
  }

  @Override
  public void tasksRepeated(String reason) {
    if (loggedReasons.size() < MOST_LOGGED_REASONS && loggedReasons.add(reason)) {
      log.accept("runs tasks again, because " + reason);
    }
  }

  /** Records the actuals of a stage, which may have run apart from any wave. */
  public synchronized void sideStageFinished(
      StageExecution stage, Map<PhysicalPlan, DataSize> measured) {
    Iterator<OperatorActuals> inOrder = OperatorActuals.of(stage, measured).iterator();
    stage.plan().nodes().forEachOrdered(node -> actuals.put(node, inOrder.next()));
  }

  /** {@code counters} and {@code naiveBytes} are those of all the waves so far. */
  public synchronized void waveFinished(
      List<StageExecution> wave,
      Map<PhysicalPlan, DataSize> measured,
      TaskCounters counters,
      long naiveBytes) {
    wave.forEach(stage -> sideStageFinished(stage, measured));
    finishedStages += wave.size();
    runningStages = 0;
    tasks = TaskProgress.NONE;
    finishedCounters = counters;
    this.naiveBytes = naiveBytes;
  }

  /**
   * The work so far. Shuffled bytes grow only when a stage ends, together with {@link #naiveBytes},
   * so that the byte bound holds for a running job's figures too.
   */
  public synchronized TaskCounters counters() {
    TaskCounters running = tasks.counters();
    return finishedCounters.plus(running).withShuffledBytes(finishedCounters.shuffledBytes());
  }

  public synchronized long naiveBytes() {
    return naiveBytes;
  }

  /**
   * A rough measure that never falls, and stays below 100. Every stage has the same weight, and a
   * running one counts by its share of computed tasks.
   */
  public synchronized int percentDone() {
    long unfinishedTops =
        Stream.concat(plan.materialized().values().stream(), Stream.of(plan.root()))
            .filter(top -> !actuals.containsKey(top))
            .count();
    long exchangeInputs =
        plan.nodes()
            .filter(
                node ->
                    node.operator() instanceof Exchange
                        && !(node.input().operator() instanceof MaterializedScan))
            .count();
    double done =
        finishedStages + (double) runningStages * tasks.done() / Math.max(1, tasks.tasks());
    percentShown =
        Math.clamp(
            (long) (100 * done / (finishedStages + unfinishedTops + exchangeInputs)),
            percentShown,
            99);
    return percentShown;
  }

  /** The plan as it is now, with the actuals of the stages that have finished. */
  public synchronized PlanReport report() {
    return new PlanReport(
        plan,
        tables,
        new IdentityHashMap<>(actuals),
        Optional.empty(),
        Optional.of(new PlanReport.Totals(counters(), naiveBytes, gaveUpTransformations)),
        List.of());
  }
}
