package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.taskplanning.NaiveExchangePointFinder;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Sort;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.model.stage.PlannedExchange;
import io.stowage.model.type.DataSize;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A place where the rows that are repartitioned for a join could first be filtered by the keys of
 * its other input. The join stays as it is, and drops the rows without a partner anyway.
 *
 * <pre>
 * Join [a = b]                   Join [a = b]
 *   partner                        partner
 *   Repartition         =>         Repartition
 *     rows                           SemiJoin [b = a']
 *                                      rows
 *                                      Broadcast
 *                                        the keys of the partner
 * </pre>
 *
 * @param side that of the rows
 * @param partner the other input, below its sort and its exchange
 * @param partnerMoves whether it has an exchange, and so runs as a stage in any case
 */
record PartnerKeyFilter(
    Join join, JoinSide side, PhysicalPlan exchange, PhysicalPlan partner, boolean partnerMoves) {
  /** The filter for the larger input of a node, if that is a join that allows one. */
  static Optional<PartnerKeyFilter> at(PhysicalPlan node) {
    if (!(node.operator() instanceof PhysicalJoin joining)) {
      return Optional.empty();
    }
    Join join = joining.join();
    List<PhysicalPlan> inputs = node.inputs().stream().map(PartnerKeyFilter::unsorted).toList();
    JoinSide side =
        inputs.getFirst().estimate().bytes() > inputs.getLast().estimate().bytes()
            ? JoinSide.LEFT
            : JoinSide.RIGHT;
    PhysicalPlan exchange = side.of(inputs);
    PhysicalPlan other = side.other().of(inputs);
    boolean moves = other.operator() instanceof Exchange;
    return exchange.operator() instanceof Exchange(ExchangeKind.Repartition _)
            && !join.keys().isEmpty()
            && join.folds().isEmpty()
            && !join.kind().keepsUnmatched(side)
            && !NaiveExchangePointFinder.isReplicated(exchange.input())
            && (moves || canRunAlone(other))
        ? Optional.of(
            new PartnerKeyFilter(join, side, exchange, moves ? other.input() : other, moves))
        : Optional.empty();
  }

  /** The exchanges directly below a union belong to the join, and must run in its stage. */
  private static boolean canRunAlone(PhysicalPlan partner) {
    return ReadyFragmentFinder.canBeMaterialized(partner)
        && (!NaiveShuffleMeteringPoints.onlyPrepares(partner.operator())
            || NaiveExchangePointFinder.movesNothing(partner));
  }

  private static PhysicalPlan unsorted(PhysicalPlan input) {
    return input.operator() instanceof Sort ? input.input() : input;
  }

  PhysicalPlan rows() {
    return exchange.input();
  }

  List<Column> filteredKeys() {
    return join.keysOn(side);
  }

  List<Column> partnerKeys() {
    return join.keysOn(side.other()).stream().distinct().toList();
  }

  /** What the partner's keys are expected to take, without the characters of any text. */
  double leastKeyBytes() {
    int width = partnerKeys().stream().mapToInt(key -> key.type().width()).sum();
    return (double) partner.estimate().rows() * (DataSize.ROW_BYTES + width);
  }

  /**
   * The stage that reads the keys of a finished partner, into columns that a plan does not have.
   */
  PhysicalPlan keysOfPartner(JobPlan plan) {
    MaterializedScan scan = (MaterializedScan) partner.operator();
    int first =
        plan.nodes().flatMap(PartnerKeyFilter::namedBy).mapToInt(Column::id).max().orElse(0) + 1;
    List<Column> keys = partnerKeys();
    return PhysicalPlan.scattered(
        new MaterializedScan(
            scan.outputId(),
            IntStream.range(0, keys.size())
                .mapToObj(i -> new Column(first + i, "partner_key", keys.get(i).type()))
                .toList(),
            keys.stream().map(key -> scan.positions().get(scan.columns().indexOf(key))).toList()));
  }

  private static Stream<Column> namedBy(PhysicalPlan node) {
    return Stream.concat(
        node.columns().stream(),
        node.operator() instanceof PhysicalJoin joining
            ? joining.join().eitherKeys().stream()
            : Stream.empty());
  }

  /** The fragment that returns only the rows that match one of these keys. */
  ReadyFragmentFinder.Fragment filteredBy(
      StageExecution keys, List<ReadyFragmentFinder.Fragment> ready) {
    List<Column> sent = keys.plan().columns();
    List<Join.Key> matches =
        join.keys().stream()
            .map(
                key ->
                    new Join.Key(
                        key.on(side),
                        sent.get(partnerKeys().indexOf(key.on(side.other()))),
                        key.nullSafe()))
            .toList();
    Join semi = new Join(JoinKind.SEMI, matches, Literal.TRUE, rows().columns());
    var movement = (ExchangeKind.Repartition) ((Exchange) exchange.operator()).movement();
    return new ReadyFragmentFinder.Fragment(
        new PhysicalPlan(
            new HashJoin(semi, JoinSide.RIGHT),
            List.of(rows(), ReadyFragmentFinder.broadcastOf(keys)),
            rows().delivered(),
            rows().estimate()),
        ready.stream()
            .filter(fragment -> ReadyFragmentFinder.isSame(fragment.plan(), rows()))
            .findAny()
            .flatMap(ReadyFragmentFinder.Fragment::exchange)
            .or(() -> Optional.of(new PlannedExchange(movement, false))));
  }
}
