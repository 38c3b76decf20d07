package io.stowage.coordinator.run;

import io.stowage.coordinator.dispatch.Holdings;
import io.stowage.coordinator.dispatch.StageRun;
import io.stowage.coordinator.tiling.Homes;
import io.stowage.coordinator.tiling.Inputs;
import io.stowage.coordinator.tiling.Slot;
import io.stowage.coordinator.tiling.Tiler;
import io.stowage.coordinator.tiling.Tiling;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Movement;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.Metering;
import io.stowage.model.stage.Stage;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Decides, from what has been measured so far, whether a ready fragment may run as planned, and
 * what must happen first if it may not. It checks, in order, whether range bounds are still to be
 * chosen, whether a sample shows hot keys, whether every task can find its inputs on one worker,
 * and whether the {@link Ledger} can pay for the fragment's exchanges.
 *
 * <p>For example, the optimizer broadcasts a filtered {@code depots} to a join with a filtered
 * {@code scans} on 8 workers. The build side has run and measures 1 MB, so the broadcast moves 8
 * MB. The naive plan would move that 1 MB and the whole probe side, but the probe side has not run
 * and nothing about it is proven. The shortfall is 7 MB. What happens depends on the probe side's
 * estimate:
 *
 * <ul>
 *   <li>At 500 MB, a few of its rows are enough. {@link Move.Count} reads them in place until 7 MB
 *       are proven, and then the join is launched.
 *   <li>At 20 MB, counting would read much of it twice. {@link Move.Launch} runs the probe side as
 *       a stage of its own, which measures it exactly.
 *   <li>At 3 MB, or if the measurement falls short, {@link Move.RefuseBroadcast} has the join
 *       planned again with both sides repartitioned.
 * </ul>
 */
record Adaptation(
    Holdings holdings, Ledger ledger, Homes homes, Limits limits, boolean mayBroadcast) {
  /** Counting reads rows twice, so it is only worth it for a small part of an input. */
  private static final int COUNT_AT_MOST_ONE_IN = 8;

  Move decide(Fragments.Fragment fragment) {
    return openBounds(fragment.plan())
        .or(() -> hotKeys(fragment.plan()))
        .orElseGet(() -> seat(fragment.plan(), fragment.plan(), fragment.exchange()));
  }

  /** Whether an exchange's input has run, and has been measured as the exchange needs. */
  boolean isFed(PhysicalPlan exchange) {
    return isMeasured(exchange.input())
        && openMovement(exchange)
            .map(open -> sample(exchange, Sample.columnsOf(open)).isPresent())
            .orElse(true);
  }

  private Optional<Move> openBounds(PhysicalPlan fragment) {
    return fragment
        .nodes()
        .flatMap(
            node ->
                openMovement(node)
                    .map(open -> sample(node, Sample.columnsOf(open)).orElseThrow().close(open))
                    .stream())
        .findFirst()
        .map(Move.CloseBounds::new);
  }

  private Optional<Move> hotKeys(PhysicalPlan fragment) {
    return fragment
        .nodes()
        .filter(_ -> mayBroadcast)
        .flatMap(node -> new HotSpots(holdings, limits).at(node))
        .findFirst()
        .map(Move.Split::new);
  }

  private Move seat(PhysicalPlan subtree, PhysicalPlan stage, Optional<Exchange> reader) {
    return switch (Tiler.tile(stage, holdings, homes)) {
      case Tiling.Unreplicated(String table) -> new Move.TreatAsOrdinary(table);
      case Tiling.Apart(PhysicalPlan input) when isMeasured(input) -> {
        PhysicalPlan aligned =
            new PhysicalPlan(
                new Exchange(new Movement.Align()),
                List.of(input),
                input.delivered(),
                input.estimate());
        yield seat(subtree, stage.replacing(input, aligned), reader);
      }
      case Tiling.Apart(PhysicalPlan input) -> runFirst(input, subtree, stage);
      case Tiling.Tiled(List<Slot> slots) -> {
        refuseIfTooLargeToReplicate(stage);
        long shortfall = ledger.shortfall(stage, slots);
        yield shortfall > 0
            ? makeUp(shortfall, subtree, stage, slots)
            : new Move.Launch(subtree, stage, slots, sampling(reader, slots));
      }
    };
  }

  private void refuseIfTooLargeToReplicate(PhysicalPlan stage) {
    if (stage.operator() instanceof TableWrite write
        && write.layout().spread() instanceof Spread.Replicated
        && ledger.proven(stage.input()) > limits.replicatedBytes()) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "table \"%s\" would have more than the %,d bytes that may be replicated; partition it instead"
              .formatted(write.write().table(), limits.replicatedBytes()));
    }
  }

  /**
   * Covers a shortfall in the budget. If the inputs that stay in place are expected to be large
   * enough, one of them is counted or run first to prove that. Otherwise the costliest broadcast is
   * refused.
   */
  private Move makeUp(long shortfall, PhysicalPlan subtree, PhysicalPlan stage, List<Slot> slots) {
    List<PhysicalPlan> unproven =
        stage
            .nodes()
            .filter(node -> Metering.hasNaiveTwin(node.operator()))
            .flatMap(Inputs::of)
            .filter(
                input ->
                    !(input.operator() instanceof Exchange)
                        && !Inputs.isReplicated(input)
                        && !isMeasured(input)
                        && hope(input) > 0)
            .toList();
    if (unproven.stream().mapToLong(this::hope).sum() < shortfall) {
      return new Move.RefuseBroadcast(dearestBroadcast(stage, slots));
    }
    PhysicalPlan input =
        unproven.stream()
            .max(Comparator.comparing(Adaptation::movesNothing).thenComparingLong(this::hope))
            .orElseThrow();
    long needed = ledger.proven(input) + shortfall;
    boolean counted = ledger.measured().containsKey(input);
    return !counted && streams(input) && needed < input.estimate().bytes() / COUNT_AT_MOST_ONE_IN
        ? new Move.Count(input, needed)
        : runFirst(input, subtree, stage);
  }

  /** Runs one input as a stage of its own, without the aligning exchanges that were added to it. */
  private Move runFirst(PhysicalPlan input, PhysicalPlan subtree, PhysicalPlan stage) {
    List<PhysicalPlan> aligned =
        stage
            .nodes()
            .filter(node -> !(node.operator() instanceof Exchange(Movement.Align _)))
            .toList();
    int position =
        IntStream.range(0, aligned.size())
            .filter(i -> Fragments.isSame(aligned.get(i), input))
            .findFirst()
            .orElseThrow();
    PhysicalPlan original = subtree.nodes().skip(position).findFirst().orElseThrow();
    return seat(original, original, Optional.empty());
  }

  private int dearestBroadcast(PhysicalPlan stage, List<Slot> slots) {
    List<PhysicalPlan> nodes = stage.nodes().toList();
    return IntStream.range(0, nodes.size())
        .filter(number -> nodes.get(number).operator() instanceof Exchange(Movement.Broadcast _))
        .boxed()
        .max(Comparator.comparingLong(number -> ledger.moved(nodes.get(number), number, slots)))
        .map(number -> senders(nodes.get(number)).id())
        .orElseThrow(
            () -> new IllegalStateException("only a broadcast can move more than the naive plan"));
  }

  /** How many more bytes measuring this input is expected to prove. */
  private long hope(PhysicalPlan input) {
    return input.estimate().bytes() - ledger.proven(input);
  }

  private static boolean movesNothing(PhysicalPlan input) {
    return input.nodes().noneMatch(node -> node.operator() instanceof Exchange);
  }

  /**
   * Whether an input produces its first rows cheaply, without an exchange or a blocking operator.
   */
  private static boolean streams(PhysicalPlan input) {
    return movesNothing(input)
        && input
            .nodes()
            .noneMatch(
                node ->
                    node.operator() instanceof Sort || node.operator() instanceof HashAggregate);
  }

  private boolean isMeasured(PhysicalPlan input) {
    return input.operator() instanceof HeldScan scan
        && ledger.isWhole(scan)
        && holdings.stage(scan.held()).plan().columns().equals(scan.columns());
  }

  private static Optional<Stage.Sampling> sampling(Optional<Exchange> reader, List<Slot> slots) {
    return reader.flatMap(
        exchange ->
            exchange.movement() instanceof Movement.Repartition movement
                ? Sample.wantedBy(movement, slots.size())
                : Optional.empty());
  }

  private static Optional<Movement.Repartition> openMovement(PhysicalPlan node) {
    return node.operator() instanceof Exchange(Movement.Repartition movement)
            && movement.scheme().isOpen()
        ? Optional.of(movement)
        : Optional.empty();
  }

  private Optional<Sample> sample(PhysicalPlan exchange, List<Column> keys) {
    return Sample.of(senders(exchange), keys);
  }

  private StageRun senders(PhysicalPlan exchange) {
    return holdings.stage(((HeldScan) exchange.input().operator()).held());
  }
}
