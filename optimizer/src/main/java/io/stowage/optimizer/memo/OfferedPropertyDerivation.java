package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Window;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.LogicalFacts;
import io.stowage.optimizer.property.OfferedPartitioning;
import io.stowage.optimizer.property.OfferedProperties;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Derives the properties that each logical operator can offer from those that its inputs offer. */
public final class OfferedPropertyDerivation {
  /**
   * A join of few bytes may have much to compare, so each match counts as a byte for its exchange's
   * width. More than so many would make it as wide as if it had the rows to fill its partitions.
   */
  private static final double MOST_MATCHES_AS_BYTES = 128 << 20;

  private OfferedPropertyDerivation() {}

  /**
   * The routings by which an operator can bring equal keys together: those on offer, or a new one.
   */
  public static List<OfferedPartitioning> clusterings(
      MemoGroup input, List<Column> keys, double bytesMoved, CostModel costs) {
    if (keys.isEmpty()) {
      return List.of();
    }
    List<OfferedPartitioning> routings =
        new ArrayList<>(input.offers().clusteredOn(keys, input.facts()));
    List<Column> essential = input.facts().essential(byId(keys));
    routings.add(fresh(essential.isEmpty() ? keys : essential, bytesMoved, costs));
    return routings;
  }

  /** What an aggregate must move: its input, or less if each task can shrink that first. */
  public static double bytesToAggregate(
      OutputEstimate input, OutputEstimate groups, CostModel costs) {
    return Math.min(input.bytes(), groups.bytes() * costs.cluster().slices());
  }

  /** The routing of a join that repartitions both inputs, by its left keys. */
  public static OfferedPartitioning repartitioned(
      Join join, MemoGroup left, MemoGroup right, CostModel costs) {
    double keys =
        Math.max(
            left.estimate().groups(join.keysOn(JoinSide.LEFT)),
            right.estimate().groups(join.keysOn(JoinSide.RIGHT)));
    double matches = left.estimate().rows() * right.estimate().rows() / Math.max(1, keys);
    return fresh(
        byId(join.keysOn(JoinSide.LEFT)),
        Math.max(
            left.estimate().bytes() + right.estimate().bytes(),
            Math.min(matches, MOST_MATCHES_AS_BYTES)),
        costs);
  }

  static OfferedProperties join(Join join, MemoGroup left, MemoGroup right, CostModel costs) {
    List<MemoGroup> inputs = List.of(left, right);
    List<OfferedPartitioning> routings = new ArrayList<>();
    List<List<SortKey>> orders = new ArrayList<>();
    JoinSide larger =
        left.estimate().bytes() >= right.estimate().bytes() ? JoinSide.LEFT : JoinSide.RIGHT;
    for (JoinSide side : List.of(larger, larger.other())) {
      OfferedProperties offers = side.of(inputs).offers();
      offers = offers.plus(carriedAcross(join, side, inputs));
      if (join.kind() == JoinKind.FULL) {
        offers =
            side.of(inputs)
                .offers()
                .renamed(partners(join, side, side.of(inputs), Join.Key::either))
                .plus(offers);
      }
      routings.addAll(offers.routings());
      orders.addAll(offers.orders());
    }
    if (!join.keys().isEmpty()) {
      OfferedPartitioning fresh = repartitioned(join, left, right, costs);
      routings.add(fresh);
      OfferedProperties moved = new OfferedProperties(List.of(fresh), List.of(), false, false);
      routings.addAll(
          moved
              .renamed(partners(join, JoinSide.LEFT, left, key -> Optional.of(key.right())))
              .routings());
      if (join.kind() == JoinKind.FULL) {
        routings.addAll(
            moved.renamed(partners(join, JoinSide.LEFT, left, Join.Key::either)).routings());
      }
    }
    boolean replicated = left.offers().replicated() && right.offers().replicated();
    return new OfferedProperties(
        routings, orders, left.offers().single() && right.offers().single(), replicated);
  }

  /**
   * The properties of one side, renamed to the other side's keys. This is needed only for joins
   * other than inner ones, whose keys are not equivalent columns.
   */
  private static OfferedProperties carriedAcross(Join join, JoinSide side, List<MemoGroup> inputs) {
    MemoGroup input = side.of(inputs);
    return join.kind() == JoinKind.INNER
        ? OfferedProperties.NONE
        : input
            .offers()
            .renamed(partners(join, side, input, key -> Optional.of(key.on(side.other()))));
  }

  /** For each column that is one side's key, another column of that key. */
  private static Function<Column, Optional<Column>> partners(
      Join join, JoinSide side, MemoGroup input, Function<Join.Key, Optional<Column>> other) {
    Map<Column, Optional<Column>> found = new HashMap<>();
    return column ->
        found.computeIfAbsent(
            column,
            _ -> {
              ColumnSet equivalents = input.facts().equivalents(column);
              return join.keys().stream()
                  .filter(key -> equivalents.contains(key.on(side)))
                  .findFirst()
                  .flatMap(other);
            });
  }

  static OfferedProperties aggregate(
      Aggregate aggregate, MemoGroup input, OutputEstimate groups, CostModel costs) {
    OfferedProperties below = input.offers();
    return new OfferedProperties(
        clusterings(
            input, aggregate.keys(), bytesToAggregate(input.estimate(), groups, costs), costs),
        below.orders().stream()
            .map(order -> input.matcher().prefixWithin(order, aggregate.keys()))
            .toList(),
        below.single() || aggregate.keys().isEmpty(),
        below.replicated());
  }

  static OfferedProperties window(Window window, MemoGroup input, CostModel costs) {
    OfferedProperties whole =
        new OfferedProperties(
            clusterings(input, window.keys(), input.estimate().bytes(), costs),
            Stream.concat(input.offers().orders().stream(), Stream.of(List.<SortKey>of()))
                .map(order -> orderFor(window, order, input))
                .toList(),
            input.offers().single() || window.keys().isEmpty(),
            false);
    return SpreadWindow.needsOnlyTotals(window) ? whole.plus(input.offers()) : whole;
  }

  /** The given order if it serves the window, or else the nearest one that does. */
  public static List<SortKey> orderFor(Window window, List<SortKey> given, MemoGroup input) {
    List<SortKey> needed = input.matcher().complete(given, window.keys(), window.order());
    return input.matcher().implies(given, needed) ? given : needed;
  }

  static OfferedProperties union(UnionAll union, List<MemoGroup> inputs) {
    OfferedProperties all = OfferedProperties.NONE;
    for (int i = 0; i < inputs.size(); i++) {
      List<Column> sources = union.sources().get(i);
      LogicalFacts facts = inputs.get(i).facts();
      OfferedProperties offers = inputs.get(i).offers();
      all =
          all.plus(
              offers.renamed(
                  column ->
                      facts
                          .equivalent(column, ColumnSet.of(sources))
                          .map(source -> union.columns().get(sources.indexOf(source)))));
    }
    return new OfferedProperties(
        all.routings(),
        all.orders(),
        inputs.stream().allMatch(input -> input.offers().single()),
        false);
  }

  static OfferedProperties expand(Expand expand, MemoGroup input) {
    return input
        .offers()
        .renamed(column -> input.facts().equivalent(column, ColumnSet.of(expand.kept())));
  }

  private static OfferedPartitioning fresh(List<Column> keys, double bytes, CostModel costs) {
    return new OfferedPartitioning(costs.freshScheme(keys, bytes), List.copyOf(keys), false, bytes);
  }

  private static List<Column> byId(List<Column> columns) {
    return columns.stream().distinct().sorted(Comparator.comparingInt(Column::id)).toList();
  }
}
