package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.UnionAll;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Estimates the number of distinct key combinations in a result. */
public final class GroupCountEstimator {
  /**
   * Several keys often form far fewer groups than estimated, and seldom far more. A partial
   * aggregate that removes nothing turns itself off, so it is worth a try wherever the rows are
   * wide.
   */
  private static final double HOPED_SHARE_OF_COMPOUND_GROUPS = 0.85;

  private GroupCountEstimator() {}

  public static double of(MemoGroup input, List<Column> keys) {
    return inTasks(input, keys, 1);
  }

  /**
   * The groups found by tasks that each see a random share of the rows, summed. The variants of
   * grouping sets and the inputs of a union are also counted one by one: a grand total is one group
   * however many the finest set has.
   */
  public static double inTasks(MemoGroup input, List<Column> keys, int tasks) {
    double rows = input.estimate().rows();
    if (input.facts().isUnique(keys)) {
      return rows;
    }
    List<Column> essential = input.facts().essential(keys);
    double groups = input.estimate().groups(essential);
    double hoped = essential.size() > 1 ? HOPED_SHARE_OF_COMPOUND_GROUPS : 1;
    double found =
        tasks == 1
            ? groups
            : hoped * Math.min(rows, -Math.expm1(-rows / tasks / groups) * groups * tasks);
    List<MemoGroup> below = input.expressions(1).getFirst().inputs();
    if (input.operator() instanceof Expand expand) {
      return Math.min(
          found,
          expand.variants().stream()
              .mapToDouble(
                  variant ->
                      inTasks(below.getFirst(), sources(keys, expand.varied(), variant), tasks))
              .sum());
    }
    if (input.operator() instanceof UnionAll union) {
      return Math.min(
          found,
          IntStream.range(0, below.size())
              .mapToDouble(
                  i ->
                      inTasks(
                          below.get(i),
                          sources(keys, union.columns(), union.sources().get(i)),
                          tasks))
              .sum());
    }
    return found;
  }

  /** The input columns behind the keys, given the value of each column that an operator defines. */
  private static List<Column> sources(
      List<Column> keys, List<Column> defined, List<? extends ColumnOrLiteral> values) {
    return keys.stream()
        .flatMap(
            key ->
                defined.contains(key) ? values.get(defined.indexOf(key)).columns() : Stream.of(key))
        .toList();
  }
}
