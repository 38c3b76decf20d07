package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.dispatch.TaskDispatcher;
import io.stowage.coordinator.progress.PlanProgress;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskReport;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * What an attempt has moved and counted so far, and what the byte bound still allows it: by its
 * budget, by the guard of a transformed plan, and by what it owes once that plan has given way.
 */
final class AttemptAccounts {
  private final InPlaceRowCounter counter;
  private ShuffleBudget budget;

  /** Present while the job runs a transformed plan. */
  private Optional<TransformedPlanGuard> guard;

  /** The subplans that must run first and unchanged, to save what a transformed plan has moved. */
  private final Set<Integer> repaying = new HashSet<>();

  private TaskCounters counters = TaskCounters.ZERO;
  private long excessBytes;
  private OptionalLong bytesGivenUp = OptionalLong.empty();

  AttemptAccounts(
      AdaptivePlanRunner.Context context, TaskDispatcher dispatcher, IntSupplier otherIds) {
    AttemptDataTracker data = context.data();
    counter =
        new InPlaceRowCounter(
            data, dispatcher, context.thresholds().relayLimits(), otherIds, this::count);
    budget = new ShuffleBudget(data, context.extras());
    guard =
        context
            .plain()
            .map(
                plain ->
                    new TransformedPlanGuard(plain, data, dispatcher.taskPlacement(), counter));
  }

  ShuffleBudget budget() {
    return budget;
  }

  Set<Integer> repaying() {
    return Collections.unmodifiableSet(repaying);
  }

  /** A patch, and a plan that has taken over, count on the bytes that their subplans save. */
  boolean mayDepartFromPlan() {
    return !budget.extras().isPatch() && repaying.isEmpty();
  }

  /** Whether the plan that runs can no longer give way to another. */
  boolean isSureToFinish() {
    return guard.map(TransformedPlanGuard::isSureToFinish).orElse(true);
  }

  /** Whether a stage may run beside others, as far as a transformed plan's guard is concerned. */
  boolean admit(FragmentDecision.Launch launch, MidQueryReplanner job, List<PhysicalPlan> others)
      throws InterruptedException {
    return guard.isEmpty()
        || guard
            .get()
            .admit(launch, budget.moved(launch.stage(), launch.assignments()), job, others);
  }

  /** Counts an input's rows where they are, to prove that the naive plan moves so many bytes. */
  void countRows(PhysicalPlan input, long bytes) throws InterruptedException {
    budget.recordLowerBound(input, counter.firstRows(input, bytes));
  }

  boolean tryGrant(StageExecution stage, long bytes) {
    if (guard.filter(it -> bytes > it.spareBytes()).isPresent()
        || !repaying.isEmpty()
        || !budget.tryGrant(stage.plan(), bytes)) {
      return false;
    }
    guard.ifPresent(it -> it.grant(bytes));
    return true;
  }

  void charge(List<StageExecution> finished) {
    excessBytes += budget.charge(finished);
    finished.forEach(this::count);
  }

  void chargeWave(List<StageExecution> wave) {
    charge(wave);
    guard.ifPresent(it -> it.learnFrom(budget.measured()));
  }

  /** The figures stand still while bytes are owed. */
  void report(List<StageExecution> wave, PlanProgress progress) {
    progress.waveFinished(
        wave,
        budget.measured(),
        counters.withShuffledBytes(
            repaying.isEmpty() ? budget.shuffledBytes() : progress.counters().shuffledBytes()),
        repaying.isEmpty() ? naiveBytes() : progress.naiveBytes());
  }

  void settleIfRepaid(List<StageExecution> wave) {
    if (!repaying.isEmpty()) {
      wave.forEach(stage -> repaying.remove(stage.id()));
      excessBytes += repaying.isEmpty() ? budget.settle() : 0;
    }
  }

  /** Goes over to the plain plan's budget, which then owes what has moved. Returns that plan. */
  JobPlan giveWay() {
    TransformedPlanGuard.Takeover plain = guard.orElseThrow().giveWay();
    guard = Optional.empty();
    budget = plain.budget();
    bytesGivenUp = OptionalLong.of(budget.shuffledBytes());
    repaying.addAll(plain.repaying());
    return plain.plan();
  }

  long naiveBytes() {
    return guard.map(TransformedPlanGuard::naiveBytes).orElseGet(budget::naiveBytes);
  }

  TaskCounters counters() {
    return counters;
  }

  long excessBytes() {
    return excessBytes;
  }

  OptionalLong bytesGivenUp() {
    return bytesGivenUp;
  }

  private void count(StageExecution stage) {
    counters =
        stage.reports().stream().map(TaskReport::counters).reduce(counters, TaskCounters::plus);
  }
}
