package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Side;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Window;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.Facts;
import io.stowage.optimizer.property.Offer;
import io.stowage.optimizer.property.Offers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Derives the properties that each logical operator can offer from those that its inputs offer. */
public final class OfferDerivation {
  private OfferDerivation() {}

  /**
   * The routings by which an operator can bring equal keys together: those on offer, or a new one.
   */
  public static List<Offer> clusterings(
      Group input, List<Column> keys, double bytesMoved, CostModel costs) {
    if (keys.isEmpty()) {
      return List.of();
    }
    List<Offer> routings = new ArrayList<>(input.offers().clusteredOn(keys, input.facts()));
    List<Column> essential = input.facts().essential(byId(keys));
    routings.add(fresh(essential.isEmpty() ? keys : essential, bytesMoved, costs));
    return routings;
  }

  /** What an aggregate must move: its input, or less if each task can shrink that first. */
  public static double bytesToAggregate(Estimate input, Estimate groups, CostModel costs) {
    return Math.min(input.bytes(), groups.bytes() * costs.cluster().slices());
  }

  /** The routing of a join that repartitions both inputs, by its left keys. */
  public static Offer repartitioned(Join join, Group left, Group right, CostModel costs) {
    return fresh(
        byId(join.keysOn(Side.LEFT)), left.estimate().bytes() + right.estimate().bytes(), costs);
  }

  static Offers join(Join join, Group left, Group right, CostModel costs) {
    List<Group> inputs = List.of(left, right);
    List<Offer> routings = new ArrayList<>();
    List<List<SortKey>> orders = new ArrayList<>();
    Side larger = left.estimate().bytes() >= right.estimate().bytes() ? Side.LEFT : Side.RIGHT;
    for (Side side : List.of(larger, larger.other())) {
      Offers offers = side.of(inputs).offers();
      offers = offers.plus(carriedAcross(join, side, inputs));
      routings.addAll(offers.routings());
      orders.addAll(offers.orders());
    }
    if (!join.keys().isEmpty()) {
      Offer fresh = repartitioned(join, left, right, costs);
      routings.add(fresh);
      routings.addAll(
          new Offers(List.of(fresh), List.of(), false, false)
              .renamed(c -> partner(join, Side.LEFT, left, c))
              .routings());
    }
    boolean replicated = left.offers().replicated() && right.offers().replicated();
    return new Offers(
        routings, orders, left.offers().single() && right.offers().single(), replicated);
  }

  /**
   * The properties of one side, renamed to the other side's keys. This is needed only for joins
   * other than inner ones, whose keys are not equivalent columns.
   */
  private static Offers carriedAcross(Join join, Side side, List<Group> inputs) {
    Group input = side.of(inputs);
    return join.kind() == JoinKind.INNER
        ? Offers.NONE
        : input.offers().renamed(column -> partner(join, side, input, column));
  }

  private static Optional<Column> partner(Join join, Side side, Group input, Column column) {
    return join.keys().stream()
        .filter(key -> input.facts().same(key.on(side), column))
        .map(key -> key.on(side.other()))
        .findFirst();
  }

  static Offers aggregate(Aggregate aggregate, Group input, Estimate groups, CostModel costs) {
    Offers below = input.offers();
    return new Offers(
        clusterings(
            input, aggregate.keys(), bytesToAggregate(input.estimate(), groups, costs), costs),
        below.orders().stream()
            .map(order -> input.matcher().startWithin(order, aggregate.keys()))
            .toList(),
        below.single() || aggregate.keys().isEmpty(),
        below.replicated());
  }

  static Offers window(Window window, Group input, CostModel costs) {
    return new Offers(
        clusterings(input, window.keys(), input.estimate().bytes(), costs),
        Stream.concat(input.offers().orders().stream(), Stream.of(List.<SortKey>of()))
            .map(order -> orderFor(window, order, input))
            .toList(),
        input.offers().single() || window.keys().isEmpty(),
        false);
  }

  /** The given order if it serves the window, or else the nearest one that does. */
  public static List<SortKey> orderFor(Window window, List<SortKey> given, Group input) {
    List<SortKey> needed = input.matcher().complete(given, window.keys(), window.order());
    return input.matcher().implies(given, needed) ? given : needed;
  }

  static Offers union(UnionAll union, List<Group> inputs) {
    Offers all = Offers.NONE;
    for (int i = 0; i < inputs.size(); i++) {
      List<Column> sources = union.sources().get(i);
      Facts facts = inputs.get(i).facts();
      Offers offers = inputs.get(i).offers();
      all =
          all.plus(
              offers.renamed(
                  column ->
                      facts
                          .equivalent(column, ColumnSet.of(sources))
                          .map(source -> union.columns().get(sources.indexOf(source)))));
    }
    return new Offers(
        all.routings(),
        all.orders(),
        inputs.stream().allMatch(input -> input.offers().single()),
        false);
  }

  static Offers expand(Expand expand, Group input) {
    Offers kept =
        input
            .offers()
            .renamed(column -> input.facts().equivalent(column, ColumnSet.of(expand.kept())));
    return new Offers(kept.routings(), List.of(), kept.single(), kept.replicated());
  }

  private static Offer fresh(List<Column> keys, double bytes, CostModel costs) {
    return new Offer(costs.freshScheme(keys, bytes), List.copyOf(keys), false, bytes);
  }

  private static List<Column> byId(List<Column> columns) {
    return columns.stream().distinct().sorted(Comparator.comparingInt(Column::id)).toList();
  }
}
