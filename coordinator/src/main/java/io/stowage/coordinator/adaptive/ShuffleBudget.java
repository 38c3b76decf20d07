package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.NaiveExchangePointFinder;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.PlanWalk;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.type.DataSize;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Enforces the byte bound: a job never shuffles more than the naive plan would. It compares what
 * the job's exchanges move with what the naive plan is proven to move at the same operators, using
 * only measurements and never estimates. A stage may start only if the balance cannot become
 * negative. Any stage that has not started can still repartition its inputs exactly as the naive
 * plan does, which leaves the balance unchanged. So the job can always finish within the bound.
 *
 * <p>For example, on 8 workers:
 *
 * <pre>
 *   stage                                   naive moves   job moves   balance
 *   1. join of two co-located tables           100 MB        0 MB     100 MB
 *   2. join, broadcasting 10 MB; nothing
 *      is proven yet about the probe side       10 MB       80 MB      30 MB
 *   3. another broadcast of 10 MB               10 MB       80 MB     -40 MB
 * </pre>
 *
 * Stage 2 is paid for by the savings of stage 1. Stage 3 has a {@link #shortfall} of 40 MB, so it
 * may not start until its probe side is proven to have at least 40 MB. If that fails, it
 * repartitions both inputs.
 */
final class ShuffleBudget {
  private final AttemptDataTracker data;
  private final ExtraOperators extras;

  /**
   * The measured output of each node that has run, or a lower bound if only its first rows were
   * counted.
   */
  private final IdentityHashMap<PhysicalPlan, DataSize> measured = new IdentityHashMap<>();

  private long naiveBytes;
  private long shuffledBytes;

  /** What was moved for a plan that has given way to this one, and is still to be saved. */
  private long borrowedBytes;

  /** The least that each running stage will save; negative if it spends earlier savings. */
  private final IdentityHashMap<PhysicalPlan, Long> reservedSavings = new IdentityHashMap<>();

  /** What each running stage has been granted beyond that, to move tasks to idle workers. */
  private final IdentityHashMap<PhysicalPlan, Long> granted = new IdentityHashMap<>();

  ShuffleBudget(AttemptDataTracker data, ExtraOperators extras) {
    this.data = data;
    this.extras = extras;
  }

  ExtraOperators extras() {
    return extras;
  }

  /**
   * By how many bytes the job could exceed the bound if this stage ran. Zero or less means that it
   * may run.
   */
  long shortfall(PhysicalPlan stage, List<TaskAssignment> assignments) {
    return borrowedBytes > 0 ? 0 : -(balance() + saving(stage, assignments));
  }

  /**
   * Starts with bytes that have been moved already. Until {@link #settle}, only stages may be run
   * that are together {@linkplain SureSavings sure to save} as many.
   */
  void borrow(long bytes) {
    borrowedBytes = bytes;
    shuffledBytes += bytes;
  }

  /**
   * Is called once those stages have finished. They save less only if a fault has meanwhile taken
   * away a worker that held their inputs.
   *
   * @return the bytes that were lost to such a fault
   */
  long settle() {
    long lost = Math.max(0, -balance());
    shuffledBytes -= lost;
    borrowedBytes = 0;
    return lost;
  }

  void reserve(PhysicalPlan stage, List<TaskAssignment> assignments) {
    reservedSavings.put(stage, saving(stage, assignments));
  }

  /** Lets a running stage move further bytes, if that leaves most of the balance to later ones. */
  boolean tryGrant(PhysicalPlan stage, long bytes) {
    long total = granted.getOrDefault(stage, 0L) + bytes;
    if (total > balance() - bytes) {
      return false;
    }
    granted.put(stage, total);
    return true;
  }

  private long balance() {
    return naiveBytes
        - shuffledBytes
        + reservedSavings.values().stream().reduce(0L, Long::sum)
        - granted.values().stream().reduce(0L, Long::sum);
  }

  /**
   * Charges the stages that have finished, and releases their reservations. An exchange is charged
   * in full even if its reader stopped early, so that every planner is charged alike.
   *
   * @return the bytes that workers counted beyond the charge, because tasks were run again
   *     elsewhere
   */
  long charge(List<StageExecution> stages) {
    long excess = 0;
    for (StageExecution stage : stages) {
      record(stage);
      long charged = moved(stage.plan(), stage.assignments());
      long counted =
          stage.reports().stream().mapToLong(report -> report.counters().shuffledBytes()).sum();
      charged += Math.clamp(counted - charged, 0L, granted.getOrDefault(stage.plan(), 0L));
      reservedSavings.remove(stage.plan());
      granted.remove(stage.plan());
      if (counted > charged && !stage.hadRetries()) {
        throw new StowageException(
            SqlState.INTERNAL_ERROR,
            "stage %d moved %d bytes, but was allowed %d".formatted(stage.id(), counted, charged));
      }
      excess += Math.max(0, counted - charged);
      shuffledBytes += charged;
      naiveBytes += naivePlanWouldMove(stage.plan());
    }
    return excess;
  }

  /** Charges what a stage's tasks may have moved beyond what {@link #charge} counts without any. */
  void chargeAbandoned(StageExecution stage) {
    shuffledBytes +=
        moved(stage.plan(), stage.assignments())
            - moved(stage.plan(), List.of())
            + granted.getOrDefault(stage.plan(), 0L);
    granted.remove(stage.plan());
    reserve(stage.plan(), List.of());
  }

  /** Records that a node produces at least this much. */
  void recordLowerBound(PhysicalPlan node, DataSize atLeast) {
    measured.merge(node, atLeast, ShuffleBudget::larger);
  }

  long naiveBytes() {
    return naiveBytes;
  }

  long shuffledBytes() {
    return shuffledBytes;
  }

  Map<PhysicalPlan, DataSize> measured() {
    return Collections.unmodifiableMap(measured);
  }

  /** The bytes that the naive plan is proven to move where this input enters its operator. */
  long provenBytes(PhysicalPlan input) {
    return provenBytes(input, PlanWalk.byNode());
  }

  private long provenBytes(PhysicalPlan input, PlanWalk<PhysicalPlan, Long> walk) {
    return walk.visit(input, () -> prove(input, walk));
  }

  private long prove(PhysicalPlan input, PlanWalk<PhysicalPlan, Long> walk) {
    long derived;
    if (NaiveShuffleMeteringPoints.onlyPrepares(input.operator())
        || input.operator() instanceof Exchange) {
      derived = input.inputs().stream().mapToLong(below -> provenBytes(below, walk)).sum();
    } else if (input.operator() instanceof MaterializedScan scan && isWhole(scan)) {
      derived = provenBytes(data.stage(scan.outputId()).plan(), walk);
    } else {
      derived =
          extras
              .unrestricted(input)
              .map(whole -> provenBytes(whole, walk))
              .orElseGet(() -> OutputSizeLowerBound.of(input, data).bytes());
    }
    // What an exchange returns may have been read by many tasks; what went into it is exact.
    return input.operator() instanceof Exchange
        ? derived
        : Math.max(derived, measured.getOrDefault(input, DataSize.ZERO).bytes());
  }

  /**
   * Whether a scan reads every column of its materialized output, so that both have the same size.
   */
  boolean isWhole(MaterializedScan scan) {
    return scan.columns().size() == data.stage(scan.outputId()).plan().columns().size();
  }

  private long saving(PhysicalPlan stage, List<TaskAssignment> assignments) {
    return naivePlanWouldMove(stage) - moved(stage, assignments);
  }

  private long naivePlanWouldMove(PhysicalPlan stage) {
    return stage
        .nodes()
        .filter(extras::hasNaiveTwin)
        .flatMap(twin -> NaiveShuffleMeteringPoints.naiveInputs(twin).stream())
        .mapToLong(this::provenBytes)
        .sum();
  }

  long moved(PhysicalPlan stage, List<TaskAssignment> assignments) {
    List<PhysicalPlan> nodes = stage.nodes().toList();
    return IntStream.range(0, nodes.size())
        .mapToLong(number -> moved(nodes.get(number), number, assignments))
        .sum();
  }

  /** The bytes that one node moves when each task runs on its preferred worker. */
  long moved(PhysicalPlan node, int number, List<TaskAssignment> assignments) {
    if (!(node.operator() instanceof Exchange(ExchangeKind movement))) {
      return 0;
    }
    StageExecution senders = data.stage(((MaterializedScan) node.input().operator()).outputId());
    Stream<TaskAssignment> receivers =
        assignments.stream().filter(assignment -> assignment.inputs().containsKey(number));
    return switch (movement) {
      case ExchangeKind.Repartition _, ExchangeKind.Gather _ -> senders.output().bytes();
      case ExchangeKind.Broadcast _
          when senders.plan().operator() instanceof SpreadWindow window
              && window.step() == SpreadWindow.Step.SUMMARY ->
          0;
      case ExchangeKind.Broadcast _ ->
          senders.output().bytes()
              * receivers
                  .map(assignment -> List.of(assignment.cuts(), assignment.preferred().getFirst()))
                  .distinct()
                  .count();
      case ExchangeKind.Align _ ->
          receivers
              .flatMap(
                  assignment ->
                      ((AssignedInput.AlignedOutputs)
                              Objects.requireNonNull(assignment.inputs().get(number)))
                          .outputs().stream()
                              .map(senders.taskOutputs()::get)
                              .filter(
                                  output ->
                                      !output.worker().equals(assignment.preferred().getFirst())))
              .distinct()
              .mapToLong(output -> output.measure().bytes())
              .sum();
    };
  }

  /** A replicated node is computed by every task, but the naive plan computes it once. */
  private void record(StageExecution stage) {
    List<PhysicalPlan> nodes = stage.plan().nodes().toList();
    List<TaskReport> reports = stage.reports();
    for (int number = 0; number < nodes.size(); number++) {
      DataSize total = DataSize.ZERO;
      for (TaskReport report : reports) {
        DataSize own = report.nodes().get(number);
        total =
            NaiveExchangePointFinder.isReplicated(nodes.get(number))
                ? larger(total, own)
                : total.plus(own);
      }
      measured.merge(nodes.get(number), total, ShuffleBudget::larger);
    }
  }

  private static DataSize larger(DataSize a, DataSize b) {
    return new DataSize(Math.max(a.rows(), b.rows()), Math.max(a.bytes(), b.bytes()));
  }
}
