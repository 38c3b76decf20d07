package io.stowage.optimizer.transform.rules;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.PlanPath;
import io.stowage.optimizer.transform.TransformationContext;
import io.stowage.optimizer.transform.TransformationRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Aggregates one input of a join before the join, so that fewer rows are joined and moved. This is
 * Yan and Larson's eager aggregation. The input is grouped by all of its columns that are still
 * read above it, and the original aggregate then combines the results.
 *
 * <pre>
 * Aggregate [customer] sum(weight)        Aggregate [customer] sum(partial)
 *   Join [id = shipment]                    Join [id = shipment]
 *     shipments                      =>       shipments
 *     parcels                                 Aggregate [shipment] partial := sum(weight)
 *                                               parcels
 * </pre>
 *
 * <p>The join repeats a group as often as it would have repeated each of the group's rows, so the
 * totals are the same. A sum or count that reads another input is {@linkplain FactoredSum weighted}
 * by the group's rows. It does not matter to a MIN or MAX that fewer rows repeat their values.
 */
final class AggregateBelowJoin implements TransformationRule {
  /** The lower aggregate is tried only if it seems to leave at most this share of its rows. */
  private static final double MOST_ROWS_LEFT = 0.75;

  /**
   * Below joins that move nothing it saves no bytes, and must leave far fewer. Several keys are
   * taken to halve the rows even if they tell all of them apart.
   */
  private static final double MOST_ROWS_LEFT_IN_PLACE = 0.25;

  private static final int MOST_JOIN_ORDERS = 3;
  private static final int MOST_ALTERNATIVES = 2;

  @Override
  public List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context) {
    if (!(plan.operator() instanceof Aggregate aggregate)) {
      return List.of();
    }
    LogicalPlan input = plan.input();
    List<Project.Assignment> computed =
        input.operator() instanceof Project project
            ? LogicalPlanEditor.computedBy(project)
            : List.of();
    LogicalPlan joins = input.operator() instanceof Project ? input.input() : input;
    boolean isInPlace = joins.nodes().allMatch(context::joinsInPlace);
    return inputsOf(joins, context).stream()
        .map(path -> new EagerAggregationAnalysis(aggregate, computed, path))
        .filter(EagerAggregationAnalysis::isValid)
        .flatMap(eager -> groupings(eager, context))
        .filter(grouping -> context.isWorthTrying(grouping.looksPromising(isInPlace)))
        .sorted(Comparator.comparingDouble(Grouping::rowsLeft))
        .limit(MOST_ALTERNATIVES)
        .map(grouping -> grouping.eager().plan(grouping.extraKeys(), context))
        .toList();
  }

  /** The paths to the inputs that might be aggregated, each in the best join order that has it. */
  private static List<PlanPath> inputsOf(LogicalPlan joins, TransformationContext context) {
    Set<LogicalPlan> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    return context.joinOrders(joins, MOST_JOIN_ORDERS).stream()
        .flatMap(
            order ->
                PlanPath.from(
                    order, step -> step.entersReturnedSide() || step.operator() instanceof Filter)
                    .stream())
        .filter(path -> path.passes(PlanPath.PathStep::isJoin) && seen.add(path.node()))
        .toList();
  }

  /** A way to group an input, and the estimated share of its rows that are then left. */
  private record Grouping(EagerAggregationAnalysis eager, List<Column> extraKeys, double rowsLeft) {
    boolean looksPromising(boolean isInPlace) {
      boolean isGuess = eager.keySources().size() + extraKeys.size() > 1;
      return rowsLeft <= (isInPlace && isGuess ? MOST_ROWS_LEFT_IN_PLACE : MOST_ROWS_LEFT);
    }
  }

  /**
   * The input can be grouped by just the keys that are needed. If it is itself a join, and those
   * keys all come from one side, it can also be grouped by that join's keys as well. That makes
   * more groups, but no more than that side has rows, and it needs no exchange of its own.
   */
  private static Stream<Grouping> groupings(
      EagerAggregationAnalysis eager, TransformationContext context) {
    LogicalPlan input = eager.input();
    List<Column> keys = eager.keySources();
    double rows = context.estimate(input).rows();
    List<Grouping> groupings = new ArrayList<>();
    groupings.add(new Grouping(eager, List.of(), context.groups(input, keys) / rows));
    if (input.operator() instanceof Join join && join.kind() == JoinKind.INNER) {
      for (JoinSide side : JoinSide.values()) {
        LogicalPlan source = side.of(input.inputs());
        List<Column> extra = join.keysOn(side).stream().filter(key -> !keys.contains(key)).toList();
        if (!extra.isEmpty() && source.columns().containsAll(keys)) {
          List<Column> all = Stream.concat(keys.stream(), extra.stream()).toList();
          groupings.add(new Grouping(eager, extra, context.groups(source, all) / rows));
        }
      }
    }
    return groupings.stream();
  }
}
