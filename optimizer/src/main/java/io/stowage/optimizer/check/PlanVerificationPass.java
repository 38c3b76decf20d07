package io.stowage.optimizer.check;

import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One bottom-up pass over a plan that derives each operator's properties. It either accepts the
 * plan or throws a {@link PlanRejection}.
 */
final class PlanVerificationPass {
  /** The levels of detail for successive passes, from the fastest to the most exact. */
  private static final List<MaterializedSubplanVerifier.SummaryLimits> DETAILS =
      List.of(
          new MaterializedSubplanVerifier.SummaryLimits(256, 0),
          new MaterializedSubplanVerifier.SummaryLimits(256, 16),
          new MaterializedSubplanVerifier.SummaryLimits(8192, 0));

  private final LeafOperatorVerifier leaves;
  private final MaterializedSubplanVerifier materialized;
  private final SecondLayoutCoverageVerifier secondLayouts;

  private PlanVerificationPass(
      JobPlan plan,
      Map<String, Table> tables,
      Set<String> trusted,
      SecondLayoutCoverageVerifier secondLayouts,
      MaterializedSubplanVerifier.SummaryLimits limits) {
    this.secondLayouts = secondLayouts;
    this.leaves = new LeafOperatorVerifier(new FactVariableRegistry(), tables, trusted);
    this.materialized = new MaterializedSubplanVerifier(plan, limits);
  }

  /**
   * Checks the plan, using the unique keys and NULL counts of the {@code trusted} tables only. If
   * all tables are trusted, a rejection is final, so the pass is repeated in more detail in case a
   * summary of facts lost something.
   */
  static void check(
      JobPlan plan,
      Map<String, Table> tables,
      Set<String> trusted,
      SecondLayoutCoverageVerifier secondLayouts) {
    for (MaterializedSubplanVerifier.SummaryLimits limits : DETAILS) {
      try {
        new PlanVerificationPass(plan, tables, trusted, secondLayouts, limits).walk(plan);
        return;
      } catch (PlanRejection rejection) {
        if (limits.equals(DETAILS.getLast()) || !trusted.containsAll(tables.keySet())) {
          throw rejection;
        }
      }
    }
  }

  private void walk(JobPlan plan) {
    plan.materialized().forEach((id, subplan) -> materialized.add(id, rows(subplan)));
    rows(plan.root());
  }

  private VerifiedOperatorProperties rows(PhysicalPlan node) {
    List<VerifiedOperatorProperties> inputs = new ArrayList<>();
    node.inputs().forEach(input -> inputs.add(rows(input)));
    try {
      if (inputs.size() == 1) {
        SortAndLimitVerifier.requireSameCut(node.operator(), node.input(), inputs.getFirst());
      }
      VerifiedOperatorProperties output =
          derive(node.operator(), inputs, node.delivered()).claiming(node.delivered());
      return secondLayouts.keepsFactsOfFirstInput(node)
          ? output.knowing(inputs.getFirst().facts())
          : output;
    } catch (PlanRejection rejection) {
      throw rejection.at(node.operator());
    }
  }

  /**
   * Derives what an operator really delivers. If it can run in several ways, its claim selects one.
   */
  private VerifiedOperatorProperties derive(
      PhysicalOperator operator,
      List<VerifiedOperatorProperties> inputs,
      DeliveredProperties claim) {
    return switch (operator) {
      case TableScan scan -> leaves.scan(scan, claim.distribution());
      case Values values -> leaves.values(values);
      case RecursiveRows rows -> leaves.recursive(rows, claim);
      case GenerateSeries series -> leaves.series(series);
      case MaterializedScan scan -> materialized.read(scan, claim);
      case Filter filter -> FilterAndProjectVerifier.filter(filter, only(inputs));
      case Project project -> FilterAndProjectVerifier.project(project, only(inputs));
      case Unnest unnest -> FilterAndProjectVerifier.unnest(unnest, only(inputs));
      case Expand expand -> FilterAndProjectVerifier.expand(expand, only(inputs));
      case HashJoin join ->
          new JoinPlanVerifier(join.join(), inputs).hashed(join.build(), claim.distribution());
      case MergeJoin join ->
          new JoinPlanVerifier(join.join(), inputs).merged(join, claim.distribution());
      case HashAggregate(Aggregate aggregate) ->
          AggregateAndWindowVerifier.hashed(aggregate, only(inputs));
      case StreamAggregate aggregate ->
          AggregateAndWindowVerifier.streamed(aggregate, only(inputs));
      case PartialAggregate partial -> AggregateAndWindowVerifier.partial(partial, only(inputs));
      case Window window -> AggregateAndWindowVerifier.window(window, only(inputs));
      case Fold fold -> FoldVerifier.derive(fold, only(inputs));
      case SpreadWindow spread -> AggregateAndWindowVerifier.spread(spread, inputs);
      case TopNPerGroup top -> SortAndLimitVerifier.topPerGroup(top, only(inputs), claim);
      case Limit limit -> SortAndLimitVerifier.limit(limit, only(inputs));
      case TopN top -> SortAndLimitVerifier.top(top, only(inputs));
      case PartialLimit _ -> SortAndLimitVerifier.firstRows(only(inputs));
      case Sort sort -> SortAndLimitVerifier.sort(sort, only(inputs));
      case UnionAll union -> ExchangeAndUnionVerifier.union(union, inputs, claim);
      case Exchange(ExchangeKind movement) ->
          ExchangeAndUnionVerifier.exchange(movement, only(inputs), claim.order());
      case ResultSink result -> SinkOperatorVerifier.result(result, only(inputs));
      case DeletionVectorWrite _ -> throw new PlanRejection("deletion vectors are not planned");
      case TableWrite write -> SinkOperatorVerifier.write(write, only(inputs));
    };
  }

  private static VerifiedOperatorProperties only(List<VerifiedOperatorProperties> inputs) {
    PlanRejection.require(inputs.size() == 1, "it takes one input");
    return inputs.getFirst();
  }
}
