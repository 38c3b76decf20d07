package io.stowage.coordinator.run;

import io.stowage.coordinator.dispatch.Holdings;
import io.stowage.coordinator.dispatch.StageRun;
import io.stowage.coordinator.tiling.Feed;
import io.stowage.coordinator.tiling.Inputs;
import io.stowage.coordinator.tiling.Slot;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Movement;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.Metering;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.type.Measure;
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
final class Ledger {
  private final Holdings holdings;

  /**
   * The measured output of each node that has run, or a lower bound if only its first rows were
   * counted.
   */
  private final IdentityHashMap<PhysicalPlan, Measure> measured = new IdentityHashMap<>();

  private long naiveBytes;
  private long shuffledBytes;

  /** The least that the stages now running will save; negative if they spend earlier savings. */
  private long promised;

  Ledger(Holdings holdings) {
    this.holdings = holdings;
  }

  /**
   * By how many bytes the job could exceed the bound if this stage ran. Zero or less means that it
   * may run.
   */
  long shortfall(PhysicalPlan stage, List<Slot> slots) {
    return -(naiveBytes - shuffledBytes + promised + saving(stage, slots));
  }

  void open(PhysicalPlan stage, List<Slot> slots) {
    promised += saving(stage, slots);
  }

  /**
   * Charges the stages that have finished, and releases their reservations. An exchange is charged
   * in full even if its reader stopped early, so that every planner is charged alike.
   *
   * @return the bytes that workers counted beyond the charge, because tasks were run again
   *     elsewhere
   */
  long close(List<StageRun> stages) {
    promised = 0;
    long excess = 0;
    for (StageRun stage : stages) {
      record(stage);
      long charged = moved(stage.plan(), stage.slots());
      long counted =
          stage.reports().stream().mapToLong(report -> report.counters().shuffledBytes()).sum();
      if (counted > charged && !stage.wasDisturbed()) {
        throw new StowageException(
            SqlState.INTERNAL_ERROR,
            "stage %d moved %d bytes, but was allowed %d".formatted(stage.id(), counted, charged));
      }
      excess += Math.max(0, counted - charged);
      shuffledBytes += charged;
      naiveBytes += twinsWouldMove(stage.plan());
    }
    return excess;
  }

  /** Records that a node produces at least this much. */
  void prove(PhysicalPlan node, Measure atLeast) {
    measured.put(node, atLeast);
  }

  long naiveBytes() {
    return naiveBytes;
  }

  long shuffledBytes() {
    return shuffledBytes;
  }

  Map<PhysicalPlan, Measure> measured() {
    return Collections.unmodifiableMap(measured);
  }

  /** The bytes that the naive plan is proven to move where this input enters its operator. */
  long proven(PhysicalPlan input) {
    long derived;
    if (Inputs.onlyPrepares(input.operator()) || input.operator() instanceof Exchange) {
      derived = input.inputs().stream().mapToLong(this::proven).sum();
    } else if (input.operator() instanceof HeldScan scan && isWhole(scan)) {
      derived = proven(holdings.stage(scan.held()).plan());
    } else {
      derived = Proof.of(input, holdings).bytes();
    }
    // What an exchange returns may have been read by many tasks; what went into it is exact.
    return input.operator() instanceof Exchange
        ? derived
        : Math.max(derived, measured.getOrDefault(input, Measure.ZERO).bytes());
  }

  /**
   * Whether a scan reads every column of its materialized output, so that both have the same size.
   */
  boolean isWhole(HeldScan scan) {
    return scan.columns().size() == holdings.stage(scan.held()).plan().columns().size();
  }

  private long saving(PhysicalPlan stage, List<Slot> slots) {
    return twinsWouldMove(stage) - moved(stage, slots);
  }

  private long twinsWouldMove(PhysicalPlan stage) {
    return stage
        .nodes()
        .filter(node -> Metering.hasNaiveTwin(node.operator()))
        .flatMap(twin -> twin.inputs().stream())
        .mapToLong(this::proven)
        .sum();
  }

  private long moved(PhysicalPlan stage, List<Slot> slots) {
    List<PhysicalPlan> nodes = stage.nodes().toList();
    return IntStream.range(0, nodes.size())
        .mapToLong(number -> moved(nodes.get(number), number, slots))
        .sum();
  }

  /** The bytes that one node moves when each task runs on its preferred worker. */
  long moved(PhysicalPlan node, int number, List<Slot> slots) {
    if (!(node.operator() instanceof Exchange(Movement movement))) {
      return 0;
    }
    StageRun senders = holdings.stage(((HeldScan) node.input().operator()).held());
    Stream<Slot> receivers = slots.stream().filter(slot -> slot.feeds().containsKey(number));
    return switch (movement) {
      case Movement.Repartition _, Movement.Gather _ -> senders.output().bytes();
      case Movement.Broadcast _ ->
          senders.output().bytes()
              * receivers
                  .map(slot -> List.of(slot.cuts(), slot.preferred().getFirst()))
                  .distinct()
                  .count();
      case Movement.Align _ ->
          receivers
              .flatMap(
                  slot ->
                      ((Feed.Aligned) Objects.requireNonNull(slot.feeds().get(number)))
                          .pieces().stream()
                              .map(senders.pieces()::get)
                              .filter(piece -> !piece.worker().equals(slot.preferred().getFirst())))
              .distinct()
              .mapToLong(piece -> piece.measure().bytes())
              .sum();
    };
  }

  /** A replicated node is computed by every task, but the naive plan computes it once. */
  private void record(StageRun stage) {
    List<PhysicalPlan> nodes = stage.plan().nodes().toList();
    List<TaskReport> reports = stage.reports();
    for (int number = 0; number < nodes.size(); number++) {
      Measure total = Measure.ZERO;
      for (TaskReport report : reports) {
        Measure own = report.nodes().get(number);
        total = Inputs.isReplicated(nodes.get(number)) ? larger(total, own) : total.plus(own);
      }
      measured.merge(nodes.get(number), total, Ledger::larger);
    }
  }

  private static Measure larger(Measure a, Measure b) {
    return new Measure(Math.max(a.rows(), b.rows()), Math.max(a.bytes(), b.bytes()));
  }
}
