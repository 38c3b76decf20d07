package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.Operand;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Side;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.fact.Facts;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.memo.OfferDerivation;
import io.stowage.optimizer.property.Offer;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.search.Goal;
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
record Meeting(List<Wanted> asked, Wanted claim, List<Integer> sources) {
  private static final Meeting IN_ONE_TASK =
      new Meeting(List.of(Wanted.SINGLE, Wanted.SINGLE), Wanted.SINGLE, List.of());

  /** One scheme for both inputs, with a left and a right key for each position. */
  private record Pairing(
      Scheme scheme, List<Operand> left, List<Operand> right, boolean matchesNulls) {
    List<Operand> on(Side side) {
      return side == Side.LEFT ? left : right;
    }
  }

  /** The co-partitionings under which the join delivers the distribution of its goal. */
  static List<Meeting> candidates(
      Goal goal, Join join, List<Group> inputs, CostModel costs, Policy policy) {
    return switch (goal.distribution()) {
      case Wanted.Single _ -> List.of(IN_ONE_TASK);
      case Wanted.Replicated everywhere ->
          List.of(new Meeting(List.of(everywhere, everywhere), everywhere, List.of()));
      case Wanted.Routed routed -> askedFromAbove(routed, goal, join);
      case Wanted.Any _ -> {
        List<Meeting> meetings = new ArrayList<>();
        Side claimed = join.kind() == JoinKind.RIGHT ? Side.RIGHT : Side.LEFT;
        for (Pairing pairing : pairings(join, inputs, costs, policy)) {
          List<Operand> keys = goal.group().matcher().canonicalKeys(pairing.on(claimed));
          meetings.add(
              of(pairing, claimed, new Wanted.Routed(pairing.scheme(), keys, false), join));
        }
        if (join.keys().isEmpty()
            || (policy.reuse() && inputs.stream().anyMatch(input -> input.offers().single()))) {
          meetings.add(IN_ONE_TASK);
        }
        yield meetings;
      }
    };
  }

  private static List<Meeting> askedFromAbove(Wanted.Routed routed, Goal goal, Join join) {
    if (routed.scheme().isOpen() || join.keys().isEmpty()) {
      return List.of();
    }
    return Stream.of(Side.LEFT, Side.RIGHT)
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
   * The pairings worth trying: those that either input offers, the common refinement of two that
   * differ only in their bounds, and a new exchange on all join keys.
   */
  private static Set<Pairing> pairings(
      Join join, List<Group> inputs, CostModel costs, Policy policy) {
    Set<Pairing> pairings = new LinkedHashSet<>();
    if (join.keys().isEmpty()) {
      return pairings;
    }
    if (policy.reuse()) {
      List<Pairing> left = offered(join, Side.LEFT, inputs.getFirst());
      List<Pairing> right = offered(join, Side.RIGHT, inputs.getLast());
      pairings.addAll(left);
      pairings.addAll(right);
      left.forEach(a -> right.forEach(b -> commonCut(a, b, costs).ifPresent(pairings::add)));
    }
    Offer fresh = OfferDerivation.repartitioned(join, inputs.getFirst(), inputs.getLast(), costs);
    pairings.add(
        pair(fresh.scheme(), fresh.keys(), Side.LEFT, join, inputs.getFirst().facts())
            .orElseThrow());
    return pairings;
  }

  private static List<Pairing> offered(Join join, Side side, Group input) {
    Facts facts = input.facts();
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
  private static boolean hasColumn(List<Operand> keys) {
    return keys.stream().anyMatch(Column.class::isInstance);
  }

  private static Optional<Pairing> commonCut(Pairing a, Pairing b, CostModel costs) {
    boolean alike =
        a.left().equals(b.left())
            && a.right().equals(b.right())
            && a.scheme().routing().equals(b.scheme().routing());
    return alike
        ? Optional.of(
            new Pairing(
                costs.commonCut(a.scheme(), b.scheme()), a.left(), a.right(), a.matchesNulls()))
        : Optional.empty();
  }

  /**
   * Pairs one side's routing keys with the other's. Each must be equated by the join; a functional
   * dependency is not enough.
   */
  private static Optional<Pairing> pair(
      Scheme scheme, List<Operand> keys, Side side, Join join, Facts facts) {
    List<Operand> left = new ArrayList<>();
    List<Operand> right = new ArrayList<>();
    boolean matchesNulls = false;
    for (Operand key : keys) {
      Optional<Join.Key> link = keyFor(key, side, join, facts);
      if (link.isEmpty() && key instanceof Column) {
        return Optional.empty();
      }
      left.add(link.isPresent() ? link.get().left() : key);
      right.add(link.isPresent() ? link.get().right() : key);
      matchesNulls |= link.isPresent() && link.get().nullSafe();
    }
    return Optional.of(new Pairing(scheme, left, right, matchesNulls));
  }

  static Optional<Join.Key> keyFor(Operand operand, Side side, Join join, Facts facts) {
    for (Join.Key key : join.keys()) {
      if (facts.same(key.on(side), operand)) {
        return Optional.of(key);
      }
    }
    return Optional.empty();
  }

  private static Meeting of(Pairing pairing, Side claimed, Wanted.Routed claim, Join join) {
    Wanted own =
        new Wanted.Routed(
            pairing.scheme(), pairing.on(claimed), pairing.matchesNulls() || claim.nullsTogether());
    Wanted other =
        new Wanted.Routed(pairing.scheme(), pairing.on(claimed.other()), pairing.matchesNulls());
    return new Meeting(
        claimed.pair(own, other),
        claim,
        join.kind().pads(claimed) ? List.of() : List.of(claimed.of(List.of(0, 1))));
  }

  /**
   * The goal for one input. If the join is replicated, its inputs must be so already, since nothing
   * is broadcast to both sides.
   */
  Goal ask(Side side, List<Group> inputs, List<SortKey> order) {
    Required required = new Required(side.of(asked), order);
    return claim instanceof Wanted.Replicated
        ? Goal.inPlace(side.of(inputs), required)
        : Goal.moving(side.of(inputs), required);
  }

  /** The cost of the join's work, given the skew of the input with more rows. */
  double cost(double work, List<Group> inputs, CostModel costs) {
    Side larger =
        inputs.getFirst().estimate().rows() >= inputs.getLast().estimate().rows()
            ? Side.LEFT
            : Side.RIGHT;
    return costs.of(work, larger.of(inputs).estimate(), larger.of(asked));
  }
}
