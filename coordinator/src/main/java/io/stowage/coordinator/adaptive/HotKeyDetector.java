package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.Window;
import io.stowage.optimizer.HotKeySplit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds hot keys, which would overload one task, in the samples of rows that are about to be
 * repartitioned.
 */
record HotKeyDetector(AttemptDataTracker data, AdaptiveThresholds thresholds) {
  /** A key is hot if it alone would give its task this many times its share. */
  private static final double HOT_SHARES = 2;

  /** The hot keys in the inputs of an operator that need not bring all their rows to one task. */
  Stream<HotKeySplit> at(PhysicalPlan node) {
    if (node.operator() instanceof PhysicalJoin joining) {
      Join join = joining.join();
      return Stream.of(JoinSide.values())
          .filter(side -> !join.kind().tracksMatchesOf(side.other()))
          .flatMap(side -> in(side.of(node.inputs()), join.keysOn(side)).stream());
    }
    if (node.operator() instanceof Window window) {
      return SpreadWindow.needsOnlyTotals(window) || SpreadWindow.canRunInRanges(window)
          ? in(node.input(), window.keys()).stream()
          : Stream.empty();
    }
    Optional<Aggregate> aggregate =
        node.operator() instanceof StreamAggregate stream
            ? Optional.of(stream.aggregate())
            : node.operator() instanceof HashAggregate(Aggregate hashed)
                ? Optional.of(hashed)
                : Optional.empty();
    return aggregate
        .filter(whole -> whole.states().isEmpty())
        .flatMap(whole -> in(node.input(), whole.keys()))
        .stream();
  }

  private Optional<HotKeySplit> in(PhysicalPlan input, List<Column> operatorKeys) {
    if (input.operator() instanceof Sort || input.operator() instanceof Fold) {
      return in(input.input(), operatorKeys);
    }
    if (HotKeySplit.unitesPartsOfLayout(input)) {
      // The keys that a second layout omits are the hot ones. They arrive through one of its
      // exchanges.
      return input.inputs().stream()
          .map(HotKeyDetector::belowSort)
          .filter(part -> part.operator() instanceof Exchange)
          .max(Comparator.comparingLong(exchange -> senders(exchange).output().rows()))
          .flatMap(exchange -> in(exchange, operatorKeys, input.estimate().rows()));
    }
    return in(input, operatorKeys, 0);
  }

  private static PhysicalPlan belowSort(PhysicalPlan node) {
    return node.operator() instanceof Sort ? node.input() : node;
  }

  private StageExecution senders(PhysicalPlan exchange) {
    return data.stage(((MaterializedScan) exchange.input().operator()).outputId());
  }

  /** The hot keys of an exchange whose receivers get at least {@code leastRows} rows in all. */
  private Optional<HotKeySplit> in(PhysicalPlan input, List<Column> operatorKeys, long leastRows) {
    if (!(input.operator() instanceof Exchange(ExchangeKind.Repartition movement))) {
      return Optional.empty();
    }
    StageExecution senders = senders(input);
    List<Column> keys = ExchangeKeySample.columnsOf(movement);
    double tooMany =
        Math.max(
            (double) thresholds.hotKeyRows(),
            HOT_SHARES
                * Math.max(leastRows, senders.output().rows())
                / movement.scheme().partitions());
    return ExchangeKeySample.of(senders, keys)
        .filter(
            _ ->
                !keys.isEmpty()
                    && operatorKeys.containsAll(keys)
                    && senders.plan().nodes().noneMatch(HotKeySplit::isHalf))
        .map(sample -> new HotKeySplit(senders.id(), keys, sample.hashesWithAtLeast(keys, tooMany)))
        .filter(hot -> !hot.hashes().isEmpty());
  }
}
