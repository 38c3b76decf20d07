package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.CopiesUnderWay;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.external.ExternalSink;
import io.stowage.coordinator.patch.FullRunNeeded;
import io.stowage.coordinator.taskplanning.NaiveExchangePointFinder;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.coordinator.taskplanning.TaskPlacement;
import io.stowage.coordinator.taskplanning.TaskPlanner;
import io.stowage.coordinator.taskplanning.TaskPlanningResult;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.PlannedExchange;
import io.stowage.model.stage.Stage;
import io.stowage.model.type.ScaleRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Decides, from what has been measured so far, whether a ready fragment may run as planned, and
 * what must happen first if it may not. It checks, in order, whether range bounds are still to be
 * chosen, whether a sample shows hot keys, whether every task can find its inputs on one worker,
 * and whether the {@link ShuffleBudget} can pay for the fragment's exchanges.
 *
 * <p>For example, the optimizer broadcasts a filtered {@code depots} to a join with a filtered
 * {@code scans} on 8 workers. The build side has run and measures 1 MB, so the broadcast moves 8
 * MB. The naive plan would move that 1 MB and the whole probe side, but the probe side has not run
 * and nothing about it is proven. The shortfall is 7 MB. What happens depends on the probe side's
 * estimate:
 *
 * <ul>
 *   <li>At 500 MB, a few of its rows are enough. {@link FragmentDecision.CountRows} reads them in
 *       place until 7 MB are proven, and then the join is launched.
 *   <li>At 20 MB, counting would read much of it twice. {@link FragmentDecision.Launch} runs the
 *       probe side as a stage of its own, which measures it exactly.
 *   <li>At 3 MB, or if the measurement falls short, {@link FragmentDecision.RefuseBroadcast} has
 *       the join planned again with both sides repartitioned.
 * </ul>
 */
record AdaptiveFragmentDecider(
    AttemptDataTracker data,
    CopiesUnderWay copies,
    ShuffleBudget budget,
    TaskPlacement taskPlacement,
    AdaptiveThresholds thresholds,
    boolean mayBroadcast) {
  /** Counting reads rows twice, so it is only worth it for a small part of an input. */
  private static final int COUNT_AT_MOST_ONE_IN = 8;

  FragmentDecision decide(ReadyFragmentFinder.Fragment fragment) {
    if (sortsIntoRanges(fragment.plan())) {
      return planTasks(fragment.plan(), withOwnBounds(fragment.plan()), fragment.exchange());
    }
    return chooseRangeBounds(fragment.plan())
        .or(() -> hotKeys(fragment.plan()))
        .or(() -> measureScales(fragment.plan()))
        .orElseGet(() -> planTasks(fragment.plan(), fragment.plan(), fragment.exchange()));
  }

  /** A launch without tasks, which gives the fragment an output without rows. */
  FragmentDecision skip(ReadyFragmentFinder.Fragment fragment) {
    if (sortsIntoRanges(fragment.plan())) {
      return new FragmentDecision.Launch(
          fragment.plan(), withOwnBounds(fragment.plan()), List.of(), Optional.empty());
    }
    return chooseRangeBounds(fragment.plan())
        .orElseGet(
            () ->
                new FragmentDecision.Launch(
                    fragment.plan(),
                    fragment.plan(),
                    List.of(),
                    sampling(fragment.exchange(), List.of())));
  }

  /** Whether an exchange's input has run, and has been measured as the exchange needs. */
  boolean isInputReady(PhysicalPlan exchange) {
    return isMeasured(exchange.input())
        && openMovement(exchange)
            .map(open -> sample(exchange, ExchangeKeySample.columnsOf(open)).isPresent())
            .orElse(true);
  }

  private static boolean sortsIntoRanges(PhysicalPlan fragment) {
    return fragment.operator() instanceof SpreadWindow spread
        && spread.step() == SpreadWindow.Step.RANGES;
  }

  private PhysicalPlan withOwnBounds(PhysicalPlan ranges) {
    return sampledBounds(ranges)
        .map(scheme -> WindowSummaries.withBounds(ranges, scheme))
        .orElse(ranges);
  }

  private Optional<FragmentDecision> chooseRangeBounds(PhysicalPlan fragment) {
    return sampledBounds(fragment).map(FragmentDecision.SetRangeBounds::new);
  }

  private Optional<Scheme> sampledBounds(PhysicalPlan fragment) {
    return fragment
        .nodes()
        .flatMap(
            node ->
                openMovement(node)
                    .map(
                        open ->
                            sample(node, ExchangeKeySample.columnsOf(open))
                                .orElseThrow()
                                .chooseBounds(open))
                    .stream())
        .findFirst();
  }

  private Optional<FragmentDecision> hotKeys(PhysicalPlan fragment) {
    return fragment
        .nodes()
        .filter(_ -> mayBroadcast)
        .flatMap(node -> new HotKeyDetector(data, thresholds).at(node))
        .findFirst()
        .map(FragmentDecision.SplitHotKeys::new);
  }

  /**
   * Tells a write outside the cluster the scales of its NUMERICs. If its rows have not been
   * materialized yet, they are computed first, in place, as a stage of their own.
   */
  private Optional<FragmentDecision> measureScales(PhysicalPlan fragment) {
    List<Integer> fields =
        data.externalSink().map(ExternalSink::fieldsWithoutScale).orElse(List.of());
    if (fields.isEmpty() || !(fragment.operator() instanceof TableWrite write)) {
      return Optional.empty();
    }
    PhysicalPlan rows = fragment.input();
    while (rows.operator() instanceof Sort || rows.operator() instanceof Exchange) {
      rows = rows.input();
    }
    if (!(rows.operator() instanceof MaterializedScan scan)) {
      return Optional.of(planTasks(rows, rows, Optional.empty()));
    }
    Map<Integer, ScaleRange> measured = new HashMap<>();
    for (int field : fields) {
      int position =
          scan.positions().get(scan.columns().indexOf(write.write().columns().get(field)));
      measured.put(
          field,
          data.stage(scan.outputId()).reports().stream()
              .map(report -> report.scales().getOrDefault(position, ScaleRange.EMPTY))
              .reduce(ScaleRange.EMPTY, ScaleRange::union));
    }
    data.externalSink().orElseThrow().chooseScales(measured);
    return Optional.empty();
  }

  private FragmentDecision planTasks(
      PhysicalPlan subtree, PhysicalPlan stage, Optional<PlannedExchange> reader) {
    return switch (TaskPlanner.plan(stage, data, taskPlacement, thresholds.splitRows())) {
      case TaskPlanningResult.MissingReplica(String table) ->
          new FragmentDecision.TreatAsUnreplicated(table);
      case TaskPlanningResult.NotColocated apart when copies.awaitFor(apart.scattered()) ->
          planTasks(subtree, stage, reader);
      case TaskPlanningResult.NotColocated(PhysicalPlan input, _) when isMeasured(input) -> {
        PhysicalPlan aligned =
            new PhysicalPlan(
                new Exchange(new ExchangeKind.Align()),
                List.of(input),
                input.delivered(),
                input.estimate());
        yield planTasks(subtree, stage.replacing(input, aligned), reader);
      }
      case TaskPlanningResult.NotColocated(PhysicalPlan input, _) ->
          runFirst(input, subtree, stage);
      case TaskPlanningResult.Planned(List<TaskAssignment> assignments) -> {
        refuseIfTooLargeToReplicate(stage);
        long shortfall = budget.shortfall(stage, assignments);
        yield shortfall > 0
            ? coverShortfall(shortfall, subtree, stage, assignments)
            : new FragmentDecision.Launch(
                subtree, stage, assignments, sampling(reader, assignments));
      }
    };
  }

  private void refuseIfTooLargeToReplicate(PhysicalPlan stage) {
    if (stage.operator() instanceof TableWrite write
        && write.layout().partitioning() instanceof TablePartitioning.Replicated
        && budget.provenBytes(stage.input()) > thresholds.replicatedBytes()) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "table \"%s\" would have more than the %,d bytes that may be replicated; partition it instead"
              .formatted(write.write().table(), thresholds.replicatedBytes()));
    }
  }

  /**
   * Covers a shortfall in the budget. If the inputs that stay in place are expected to be large
   * enough, one of them is counted or run first to prove that. Otherwise the costliest broadcast is
   * refused.
   */
  private FragmentDecision coverShortfall(
      long shortfall, PhysicalPlan subtree, PhysicalPlan stage, List<TaskAssignment> assignments) {
    List<PhysicalPlan> inputs =
        stage
            .nodes()
            .filter(budget.extras()::hasNaiveTwin)
            .flatMap(NaiveExchangePointFinder::of)
            .toList();
    for (PhysicalPlan input : inputs) {
      Optional<PhysicalPlan> whole =
          budget
              .extras()
              .unrestricted(input)
              .filter(
                  it ->
                      NaiveExchangePointFinder.streams(it)
                          && !budget.measured().containsKey(it)
                          && expectedExtraProof(it) >= shortfall);
      if (whole.isPresent()) {
        return new FragmentDecision.CountRows(
            whole.get(), budget.provenBytes(whole.get()) + shortfall);
      }
    }
    List<PhysicalPlan> unproven =
        inputs.stream()
            .filter(
                input ->
                    !(input.operator() instanceof Exchange)
                        && !NaiveExchangePointFinder.isReplicated(input)
                        && !isMeasured(input)
                        && expectedExtraProof(input) > 0)
            .toList();
    if (unproven.stream().mapToLong(this::expectedExtraProof).sum() < shortfall) {
      return new FragmentDecision.RefuseBroadcast(costliestBroadcast(stage, assignments));
    }
    PhysicalPlan input =
        unproven.stream()
            .max(
                Comparator.comparing(NaiveExchangePointFinder::movesNothing)
                    .thenComparingLong(this::expectedExtraProof))
            .orElseThrow();
    long needed = budget.provenBytes(input) + shortfall;
    boolean counted = budget.measured().containsKey(input);
    return !counted
            && NaiveExchangePointFinder.streams(input)
            && needed < input.estimate().bytes() / COUNT_AT_MOST_ONE_IN
        ? new FragmentDecision.CountRows(input, needed)
        : runFirst(input, subtree, stage);
  }

  /** Runs one input as a stage of its own, without the aligning exchanges that were added to it. */
  private FragmentDecision runFirst(PhysicalPlan input, PhysicalPlan subtree, PhysicalPlan stage) {
    List<PhysicalPlan> aligned =
        stage
            .nodes()
            .filter(node -> !(node.operator() instanceof Exchange(ExchangeKind.Align _)))
            .toList();
    int position =
        IntStream.range(0, aligned.size())
            .filter(i -> ReadyFragmentFinder.isSame(aligned.get(i), input))
            .findFirst()
            .orElseThrow();
    PhysicalPlan original = subtree.nodes().skip(position).findFirst().orElseThrow();
    return planTasks(original, original, Optional.empty());
  }

  int costliestBroadcast(PhysicalPlan stage, List<TaskAssignment> assignments) {
    List<PhysicalPlan> nodes = stage.nodes().toList();
    return IntStream.range(0, nodes.size())
        .filter(
            number -> nodes.get(number).operator() instanceof Exchange(ExchangeKind.Broadcast _))
        .boxed()
        .max(
            Comparator.comparingLong(
                number -> budget.moved(nodes.get(number), number, assignments)))
        .map(number -> senders(nodes.get(number)).id())
        .orElseThrow(
            () ->
                budget.extras().isPatch()
                    ? FullRunNeeded.overByteBound()
                    : new IllegalStateException(
                        "only a broadcast can move more than the naive plan"));
  }

  /** How many more bytes measuring this input is expected to prove. */
  private long expectedExtraProof(PhysicalPlan input) {
    return input.estimate().bytes() - budget.provenBytes(input);
  }

  private boolean isMeasured(PhysicalPlan input) {
    return input.operator() instanceof MaterializedScan scan
        && budget.isWhole(scan)
        && data.stage(scan.outputId()).plan().columns().equals(scan.columns());
  }

  private static Optional<Stage.Sampling> sampling(
      Optional<PlannedExchange> reader, List<TaskAssignment> assignments) {
    return reader.flatMap(exchange -> ExchangeKeySample.wantedBy(exchange, assignments.size()));
  }

  private static Optional<ExchangeKind.Repartition> openMovement(PhysicalPlan node) {
    return node.operator() instanceof Exchange(ExchangeKind.Repartition movement)
            && movement.scheme().isOpen()
        ? Optional.of(movement)
        : Optional.empty();
  }

  private Optional<ExchangeKeySample> sample(PhysicalPlan exchange, List<Column> keys) {
    return ExchangeKeySample.of(senders(exchange), keys);
  }

  private StageExecution senders(PhysicalPlan exchange) {
    return data.stage(((MaterializedScan) exchange.input().operator()).outputId());
  }
}
