package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.LogicalFacts;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.memo.OfferedPropertyDerivation;
import io.stowage.optimizer.property.OfferedPartitioning;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.OptimizationGoal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A way to co-partition the two inputs of a join. It is not enough that each input is clustered on
 * its join keys. Both must use the same scheme, with equated keys in the same positions.
 *
 * <p>For example, take {@code l JOIN r ON l.a = r.x AND l.b = r.y}, with l stored by hash(a, b) and
 * r by hash(y, x). Both are clustered on their keys, but matching rows hash differently. There are
 * two useful co-partitionings: hash(a, b) with hash(x, y), which moves only r, and hash(b, a) with
 * hash(y, x), which moves only l. If l were stored by hash(a), then hash(a) with hash(x) would be
 * one.
 *
 * @param asked the distribution required of each input
 * @param claim the distribution that the join then delivers
 * @param sources the inputs whose NULL keys, if they were in one partition, still are after the
 *     join
 */
record JoinCoPartitioning(
    List<RequiredDistribution> asked, RequiredDistribution claim, List<Integer> sources) {
  private static final JoinCoPartitioning IN_ONE_TASK =
      new JoinCoPartitioning(
          List.of(RequiredDistribution.SINGLE, RequiredDistribution.SINGLE),
          RequiredDistribution.SINGLE,
          List.of());

  /** One scheme for both inputs, with a left and a right key for each position. */
  private record KeyPairing(
      Scheme scheme,
      List<ColumnOrLiteral> left,
      List<ColumnOrLiteral> right,
      boolean matchesNulls) {
    List<ColumnOrLiteral> on(JoinSide side) {
      return side == JoinSide.LEFT ? left : right;
    }
  }

  /** The co-partitionings under which the join delivers the distribution of its goal. */
  static List<JoinCoPartitioning> candidates(
      OptimizationGoal goal,
      Join join,
      List<MemoGroup> inputs,
      CostModel costs,
      ImplementationRulePolicy policy) {
    return switch (goal.distribution()) {
      case RequiredDistribution.Single _ -> List.of(IN_ONE_TASK);
      case RequiredDistribution.Replicated everywhere ->
          List.of(new JoinCoPartitioning(List.of(everywhere, everywhere), everywhere, List.of()));
      case RequiredDistribution.Routed routed -> askedFromAbove(routed, goal, join);
      case RequiredDistribution.Any _ -> {
        List<JoinCoPartitioning> coPartitionings = new ArrayList<>();
        JoinSide claimed = join.kind() == JoinKind.RIGHT ? JoinSide.RIGHT : JoinSide.LEFT;
        for (KeyPairing pairing : pairings(join, inputs, costs, policy)) {
          List<ColumnOrLiteral> keys = goal.group().matcher().canonicalKeys(pairing.on(claimed));
          coPartitionings.add(
              of(
                  pairing,
                  claimed,
                  new RequiredDistribution.Routed(pairing.scheme(), keys, false),
                  join));
        }
        if (join.keys().isEmpty()
            || (policy.reuse() && inputs.stream().anyMatch(input -> input.offers().single()))) {
          coPartitionings.add(IN_ONE_TASK);
        }
        yield coPartitionings;
      }
    };
  }

  private static List<JoinCoPartitioning> askedFromAbove(
      RequiredDistribution.Routed routed, OptimizationGoal goal, Join join) {
    if (routed.scheme().isOpen() || join.keys().isEmpty()) {
      return List.of();
    }
    Optional<JoinCoPartitioning> byEither = byEitherSide(routed, join, goal.group().facts());
    if (byEither.isPresent()) {
      return List.of(byEither.get());
    }
    return Stream.of(JoinSide.LEFT, JoinSide.RIGHT)
        .filter(
            side ->
                !join.kind().pads(side) || (!routed.nullsTogether() && hasColumn(routed.keys())))
        .flatMap(
            side ->
                pair(routed.scheme(), routed.keys(), side, join, goal.group().facts())
                    .map(p -> of(p, side, routed, join))
                    .stream())
        .limit(1)
        .toList();
  }

  /**
   * A row of a FULL join stays where the keys of the side that it has put it. So it is routed by
   * the value of either side, even by a NULL if both inputs are.
   */
  private static Optional<JoinCoPartitioning> byEitherSide(
      RequiredDistribution.Routed routed, Join join, LogicalFacts facts) {
    List<Join.Key> links =
        routed.keys().stream().flatMap(key -> eitherKeyFor(key, join, facts).stream()).toList();
    if (links.isEmpty() || links.size() < routed.keys().size()) {
      return Optional.empty();
    }
    boolean nullsTogether = routed.nullsTogether() || links.stream().anyMatch(Join.Key::nullSafe);
    List<RequiredDistribution> asked =
        Stream.of(JoinSide.values())
            .<RequiredDistribution>map(
                side ->
                    new RequiredDistribution.Routed(
                        routed.scheme(),
                        links.stream().<ColumnOrLiteral>map(link -> link.on(side)).toList(),
                        nullsTogether))
            .toList();
    return Optional.of(new JoinCoPartitioning(asked, routed, List.of(0, 1)));
  }

  static Optional<Join.Key> eitherKeyFor(ColumnOrLiteral operand, Join join, LogicalFacts facts) {
    return join.keys().stream()
        .filter(key -> key.either().filter(either -> facts.same(operand, either)).isPresent())
        .findFirst();
  }

  /**
   * The pairings worth trying: those that either input offers, the common refinement of two that
   * differ only in their bounds, and a new exchange on all join keys.
   */
  private static Set<KeyPairing> pairings(
      Join join, List<MemoGroup> inputs, CostModel costs, ImplementationRulePolicy policy) {
    Set<KeyPairing> pairings = new LinkedHashSet<>();
    if (join.keys().isEmpty()) {
      return pairings;
    }
    if (policy.reuse()) {
      List<KeyPairing> left = offered(join, JoinSide.LEFT, inputs.getFirst());
      List<KeyPairing> right = offered(join, JoinSide.RIGHT, inputs.getLast());
      pairings.addAll(left);
      pairings.addAll(right);
      left.forEach(a -> right.forEach(b -> commonCut(a, b, costs).ifPresent(pairings::add)));
    }
    OfferedPartitioning fresh =
        OfferedPropertyDerivation.repartitioned(join, inputs.getFirst(), inputs.getLast(), costs);
    pairings.add(
        pair(fresh.scheme(), fresh.keys(), JoinSide.LEFT, join, inputs.getFirst().facts())
            .orElseThrow());
    return pairings;
  }

  private static List<KeyPairing> offered(Join join, JoinSide side, MemoGroup input) {
    LogicalFacts facts = input.facts();
    return input.offers().routings().stream()
        .flatMap(
            offer ->
                offer
                    .narrowedTo(
                        key -> key instanceof Literal || keyFor(key, side, join, facts).isPresent())
                    .stream())
        .flatMap(offer -> pair(offer.scheme(), offer.keys(), side, join, facts).stream())
        .filter(pairing -> hasColumn(pairing.left()))
        .toList();
  }

  /**
   * Whether any key is a column. A NULL-padded row is recognized by a NULL key, which a constant
   * never is.
   */
  private static boolean hasColumn(List<ColumnOrLiteral> keys) {
    return keys.stream().anyMatch(Column.class::isInstance);
  }

  private static Optional<KeyPairing> commonCut(KeyPairing a, KeyPairing b, CostModel costs) {
    boolean alike =
        a.left().equals(b.left())
            && a.right().equals(b.right())
            && a.scheme().routing().equals(b.scheme().routing());
    return alike
        ? Optional.of(
            new KeyPairing(
                costs.commonCut(a.scheme(), b.scheme()), a.left(), a.right(), a.matchesNulls()))
        : Optional.empty();
  }

  /**
   * Pairs one side's routing keys with the other's. Each must be equated by the join; a functional
   * dependency is not enough.
   */
  private static Optional<KeyPairing> pair(
      Scheme scheme, List<ColumnOrLiteral> keys, JoinSide side, Join join, LogicalFacts facts) {
    List<ColumnOrLiteral> left = new ArrayList<>();
    List<ColumnOrLiteral> right = new ArrayList<>();
    boolean matchesNulls = false;
    for (ColumnOrLiteral key : keys) {
      Optional<Join.Key> link = keyFor(key, side, join, facts);
      if (link.isEmpty() && key instanceof Column) {
        return Optional.empty();
      }
      left.add(link.isPresent() ? link.get().left() : key);
      right.add(link.isPresent() ? link.get().right() : key);
      matchesNulls |= link.isPresent() && link.get().nullSafe();
    }
    return Optional.of(new KeyPairing(scheme, left, right, matchesNulls));
  }

  static Optional<Join.Key> keyFor(
      ColumnOrLiteral operand, JoinSide side, Join join, LogicalFacts facts) {
    ColumnSet equivalents = facts.equivalents(operand);
    for (Join.Key key : join.keys()) {
      if (equivalents.contains(key.on(side))) {
        return Optional.of(key);
      }
    }
    return Optional.empty();
  }

  private static JoinCoPartitioning of(
      KeyPairing pairing, JoinSide claimed, RequiredDistribution.Routed claim, Join join) {
    RequiredDistribution own =
        new RequiredDistribution.Routed(
            pairing.scheme(), pairing.on(claimed), pairing.matchesNulls() || claim.nullsTogether());
    RequiredDistribution other =
        new RequiredDistribution.Routed(
            pairing.scheme(), pairing.on(claimed.other()), pairing.matchesNulls());
    return new JoinCoPartitioning(
        claimed.pair(own, other),
        claim,
        join.kind().pads(claimed) ? List.of() : List.of(claimed.of(List.of(0, 1))));
  }

  /**
   * The goal for one input. If the join is replicated, its inputs must be so already, since nothing
   * is broadcast to both sides.
   */
  OptimizationGoal ask(JoinSide side, List<MemoGroup> inputs, List<SortKey> order) {
    RequiredProperties required = new RequiredProperties(side.of(asked), order);
    return claim instanceof RequiredDistribution.Replicated
        ? OptimizationGoal.inPlace(side.of(inputs), required)
        : OptimizationGoal.moving(side.of(inputs), required);
  }

  /** The cost of the join's work, given the skew of the input with more rows. */
  double cost(double work, List<MemoGroup> inputs, CostModel costs) {
    JoinSide larger =
        inputs.getFirst().estimate().rows() >= inputs.getLast().estimate().rows()
            ? JoinSide.LEFT
            : JoinSide.RIGHT;
    return costs.of(work, larger.of(inputs).estimate(), larger.of(asked));
  }
}
