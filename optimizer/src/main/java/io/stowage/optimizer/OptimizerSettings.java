package io.stowage.optimizer;

import io.stowage.optimizer.cost.ExchangeWidthPolicy;
import io.stowage.optimizer.transform.TransformationMode;
import java.util.Set;

/**
 * How to plan one job.
 *
 * @param secondLayouts whether the aware planner may read second layouts
 * @param trustContents whether the plan may rely on the tables' contents, such as unique keys. Any
 *     write to those tables then makes the plan stale.
 * @param budget how many alternatives the search may cost for a large job
 * @param hiddenBounds the tables whose range bounds the job's user may not know. Where a row lands
 *     tells of them, so if there are any, no table's bounds divide other rows, in an exchange or a
 *     new table.
 * @param closedTables those that the job's user may read only through views. The values in their
 *     statistics may be those of hidden rows, and a plan that turned on whether {@code salary >
 *     777000} is likely to hold would tell the greatest salary by what it moves. So no estimate
 *     uses them.
 */
public record OptimizerSettings(
    PlannerMode planner,
    boolean broadcast,
    boolean secondLayouts,
    boolean trustContents,
    ExchangeWidthPolicy widths,
    long budget,
    TransformationMode transformations,
    Set<String> hiddenBounds,
    Set<String> closedTables) {
  public static final OptimizerSettings DEFAULT =
      new OptimizerSettings(
          PlannerMode.AWARE,
          true,
          true,
          true,
          ExchangeWidthPolicy.DEFAULT,
          10_000,
          TransformationMode.ON,
          Set.of(),
          Set.of());

  public OptimizerSettings with(PlannerMode other) {
    return new OptimizerSettings(
        other,
        broadcast,
        secondLayouts,
        trustContents,
        widths,
        budget,
        transformations,
        hiddenBounds,
        closedTables);
  }

  public OptimizerSettings with(ExchangeWidthPolicy other) {
    return new OptimizerSettings(
        planner,
        broadcast,
        secondLayouts,
        trustContents,
        other,
        budget,
        transformations,
        hiddenBounds,
        closedTables);
  }

  public OptimizerSettings with(TransformationMode other) {
    return new OptimizerSettings(
        planner,
        broadcast,
        secondLayouts,
        trustContents,
        widths,
        budget,
        other,
        hiddenBounds,
        closedTables);
  }

  public OptimizerSettings withBroadcast(boolean allowed) {
    return new OptimizerSettings(
        planner,
        allowed,
        secondLayouts,
        trustContents,
        widths,
        budget,
        transformations,
        hiddenBounds,
        closedTables);
  }

  public OptimizerSettings withSecondLayouts(boolean allowed) {
    return new OptimizerSettings(
        planner,
        broadcast,
        allowed,
        trustContents,
        widths,
        budget,
        transformations,
        hiddenBounds,
        closedTables);
  }

  public OptimizerSettings withBudget(long alternatives) {
    return new OptimizerSettings(
        planner,
        broadcast,
        secondLayouts,
        trustContents,
        widths,
        alternatives,
        transformations,
        hiddenBounds,
        closedTables);
  }

  public OptimizerSettings distrustingContents() {
    return new OptimizerSettings(
        planner,
        broadcast,
        secondLayouts,
        false,
        widths,
        budget,
        transformations,
        hiddenBounds,
        closedTables);
  }

  public OptimizerSettings withHiddenBounds(Set<String> names) {
    return new OptimizerSettings(
        planner,
        broadcast,
        secondLayouts,
        trustContents,
        widths,
        budget,
        transformations,
        names,
        closedTables);
  }

  public OptimizerSettings withClosedTables(Set<String> names) {
    return new OptimizerSettings(
        planner,
        broadcast,
        secondLayouts,
        trustContents,
        widths,
        budget,
        transformations,
        hiddenBounds,
        names);
  }
}
