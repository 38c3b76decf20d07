package io.stowage.optimizer;

import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.model.table.TablePart;
import java.util.List;
import java.util.Optional;

/**
 * Converts a physical plan back to the logical plan that it computes, keeping the chosen join
 * order. Re-planning starts from the result.
 */
final class PhysicalToLogical {
  private PhysicalToLogical() {}

  static LogicalPlan of(PhysicalPlan plan) {
    List<LogicalPlan> inputs =
        NaiveShuffleMeteringPoints.naiveInputs(plan).stream().map(PhysicalToLogical::of).toList();
    Optional<LogicalOperator> operator =
        switch (plan.operator()) {
          case TableScan table -> Optional.of(table.scan());
          case PhysicalJoin joining -> Optional.of(joining.join());
          case HashAggregate hash -> Optional.of(over(inputs.getFirst(), hash.aggregate()));
          case StreamAggregate stream -> Optional.of(over(inputs.getFirst(), stream.aggregate()));
          case DeletionVectorWrite _ ->
              throw new IllegalArgumentException("deletion vectors are not planned");
          case SpreadWindow spread ->
              spread.readsSummary() ? Optional.of(spread.window()) : Optional.empty();
          case TableWrite table -> Optional.of(table.write());
          case LogicalOperator both -> Optional.of(both);
          case Exchange _,
              Sort _,
              PartialAggregate _,
              Fold _,
              TopNPerGroup _,
              TopN _,
              PartialLimit _ ->
              Optional.empty();
        };
    return operator.map(logical -> new LogicalPlan(logical, inputs)).orElseGet(inputs::getFirst);
  }

  /** Replaces each read of a second layout, with the rows that it lacks, by a whole scan. */
  static LogicalPlan withWholeScans(LogicalPlan plan) {
    if (unitesPartsOfLayout(plan)) {
      return withWholeScans(plan.input());
    }
    if (plan.operator() instanceof Scan scan && scan.part() instanceof TablePart.InLayout) {
      return LogicalPlan.of(scan.withPart(TablePart.WHOLE));
    }
    return new LogicalPlan(
        plan.operator(), plan.inputs().stream().map(PhysicalToLogical::withWholeScans).toList());
  }

  /**
   * Whether a plan is the union of a second layout, its first input, and the rows that it lacks.
   */
  static boolean unitesPartsOfLayout(LogicalPlan plan) {
    if (!(plan.operator() instanceof UnionAll union)
        || !union.sources().stream().allMatch(union.columns()::equals)) {
      return false;
    }
    LogicalPlan first = plan.input();
    while (first.operator() instanceof Filter || first.operator() instanceof Project) {
      first = first.input();
    }
    return first.operator() instanceof Scan scan && scan.part() instanceof TablePart.InLayout;
  }

  /** An aggregate keeps its partial states only if the partial aggregate has already run. */
  private static Aggregate over(LogicalPlan input, Aggregate aggregate) {
    return new Aggregate(
        aggregate.keys(),
        aggregate.calls(),
        aggregate.states().filter(states -> input.columns().contains(states.marker())));
  }
}
