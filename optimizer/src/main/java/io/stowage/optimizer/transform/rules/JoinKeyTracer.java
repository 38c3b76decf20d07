package io.stowage.optimizer.transform.rules;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows a join key down a plan: to the places where its rows can be dropped early, and to the
 * tables that its values come from.
 */
final class JoinKeyTracer {
  private JoinKeyTracer() {}

  /** A node, and the column in which it has a key's values. */
  record KeyedNode(LogicalPlan node, Column key) {}

  /** One key of a join, seen from an input whose rows are dropped unless they find a match. */
  record RequiredMatch(KeyedNode input, KeyedNode partner) {}

  /** The matches that a join requires, and for an inner join those of its whole tree. */
  static List<RequiredMatch> requiredMatches(LogicalPlan plan) {
    List<RequiredMatch> matches = new ArrayList<>();
    if (!(plan.operator() instanceof Join join)) {
      return matches;
    }
    for (JoinSide side : JoinSide.values()) {
      LogicalPlan input = side.of(plan.inputs());
      for (Join.Key key : join.keys()) {
        if (!key.nullSafe() && !join.kind().keepsUnmatched(side)) {
          matches.add(
              new RequiredMatch(
                  new KeyedNode(input, key.on(side)),
                  new KeyedNode(side.other().of(plan.inputs()), key.on(side.other()))));
        }
      }
      if (plan.isInnerJoin() && input.isInnerJoin()) {
        matches.addAll(requiredMatches(input));
      }
    }
    return matches;
  }

  /**
   * The deepest nodes at which all rows with some values of a key can be dropped, so that just the
   * rows with those values are missing at the top. There is one for each input of a union.
   */
  static List<KeyedNode> filterSites(KeyedNode top) {
    List<KeyedNode> inputs =
        switch (top.node().operator()) {
          case Join join ->
              inputsWithKey(top).filter(input -> !join.kind().pads(sideOf(input, top))).toList();
          case Window window when !window.keys().contains(top.key()) -> List.of();
          case Limit _ -> List.of();
          case UnionAll union -> inputsOfUnion(union, top);
          default -> inputsWithKey(top).toList();
        };
    return inputs.isEmpty()
        ? List.of(top)
        : inputs.stream().flatMap(input -> filterSites(input).stream()).toList();
  }

  /** The scans that each return every value that a key has at the top, apart from NULL. */
  static Stream<KeyedNode> valueSources(KeyedNode top) {
    return switch (top.node().operator()) {
      case Scan _ -> Stream.of(top);
      case UnionAll _ -> Stream.empty();
      case Join join ->
          inputsWithKey(top)
              .flatMap(input -> Stream.concat(Stream.of(input), partners(join, input, top)))
              .flatMap(JoinKeyTracer::valueSources);
      default -> inputsWithKey(top).flatMap(JoinKeyTracer::valueSources);
    };
  }

  /** The other input's columns that equal a key in every row of an input that the join returns. */
  private static Stream<KeyedNode> partners(Join join, KeyedNode input, KeyedNode top) {
    JoinSide side = sideOf(input, top);
    LogicalPlan other = side.other().of(top.node().inputs());
    return join.keys().stream()
        .filter(key -> key.on(side).equals(input.key()) && !join.kind().keepsUnmatched(side))
        .map(key -> new KeyedNode(other, key.on(side.other())));
  }

  /** A column keeps its id all the way up, so an input that has it is where it comes from. */
  private static Stream<KeyedNode> inputsWithKey(KeyedNode top) {
    return top.node().inputs().stream()
        .filter(input -> input.columns().contains(top.key()))
        .map(input -> new KeyedNode(input, top.key()));
  }

  private static List<KeyedNode> inputsOfUnion(UnionAll union, KeyedNode top) {
    int position = union.columns().indexOf(top.key());
    return IntStream.range(0, union.sources().size())
        .mapToObj(
            i -> new KeyedNode(top.node().inputs().get(i), union.sources().get(i).get(position)))
        .toList();
  }

  private static JoinSide sideOf(KeyedNode input, KeyedNode join) {
    return join.node().input().columns().contains(input.key()) ? JoinSide.LEFT : JoinSide.RIGHT;
  }
}
