package io.stowage.optimizer.check;

import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.Movement;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.property.Delivered;
import io.stowage.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One bottom-up pass over a plan that derives each operator's properties. It either accepts the
 * plan or throws a {@link Rejection}.
 */
final class Derivation {
  /** The levels of detail for successive passes, from the fastest to the most exact. */
  private static final List<HeldOutputs.Detail> DETAILS =
      List.of(
          new HeldOutputs.Detail(256, 0),
          new HeldOutputs.Detail(256, 16),
          new HeldOutputs.Detail(8192, 0));

  private final Leaves leaves;
  private final HeldOutputs held;

  private Derivation(
      JobPlan plan, Map<String, Table> tables, Set<String> trusted, HeldOutputs.Detail detail) {
    this.leaves = new Leaves(new Variables(), tables, trusted);
    this.held = new HeldOutputs(plan, detail);
  }

  /**
   * Checks the plan, using the unique keys and NULL counts of the {@code trusted} tables only. If
   * all tables are trusted, a rejection is final, so the pass is repeated in more detail in case a
   * summary of facts lost something.
   */
  static void check(JobPlan plan, Map<String, Table> tables, Set<String> trusted) {
    for (HeldOutputs.Detail detail : DETAILS) {
      try {
        new Derivation(plan, tables, trusted, detail).walk(plan);
        return;
      } catch (Rejection rejection) {
        if (detail.equals(DETAILS.getLast()) || !trusted.containsAll(tables.keySet())) {
          throw rejection;
        }
      }
    }
  }

  private void walk(JobPlan plan) {
    plan.held().forEach((id, subplan) -> held.add(id, rows(subplan)));
    rows(plan.root());
  }

  private Rows rows(PhysicalPlan node) {
    List<Rows> inputs = new ArrayList<>();
    node.inputs().forEach(input -> inputs.add(rows(input)));
    try {
      if (inputs.size() == 1) {
        Ordering.requireSameCut(node.operator(), node.input(), inputs.getFirst());
      }
      return truth(node.operator(), inputs, node.delivered()).claiming(node.delivered());
    } catch (Rejection rejection) {
      throw rejection.at(node.operator());
    }
  }

  /**
   * Derives what an operator really delivers. If it can run in several ways, its claim selects one.
   */
  private Rows truth(PhysicalOperator operator, List<Rows> inputs, Delivered claim) {
    return switch (operator) {
      case TableScan scan -> leaves.scan(scan, claim.distribution());
      case Values values -> leaves.values(values);
      case Series series -> leaves.series(series);
      case HeldScan scan -> held.read(scan, claim);
      case Filter filter -> RowWise.filter(filter, only(inputs));
      case Project project -> RowWise.project(project, only(inputs));
      case Expand expand -> RowWise.expand(expand, only(inputs));
      case HashJoin join ->
          new Joining(join.join(), inputs).hashed(join.build(), claim.distribution());
      case MergeJoin join -> new Joining(join.join(), inputs).merged(join, claim.distribution());
      case HashAggregate(Aggregate aggregate) -> Grouping.hashed(aggregate, only(inputs));
      case StreamAggregate aggregate -> Grouping.streamed(aggregate, only(inputs));
      case PartialAggregate partial -> Grouping.partial(partial, only(inputs));
      case Window window -> Grouping.window(window, only(inputs));
      case TopNPerGroup top -> Ordering.topPerGroup(top, only(inputs), claim);
      case Limit limit -> Ordering.limit(limit, only(inputs));
      case TopN top -> Ordering.top(top, only(inputs));
      case PartialLimit _ -> Ordering.firstRows(only(inputs));
      case Sort sort -> Ordering.sort(sort, only(inputs));
      case UnionAll union -> Moving.union(union, inputs, claim);
      case Exchange(Movement movement) -> Moving.exchange(movement, only(inputs), claim.order());
      case Result result -> Sinks.result(result, only(inputs));
      case TableWrite write -> Sinks.write(write, only(inputs));
    };
  }

  private static Rows only(List<Rows> inputs) {
    Rejection.require(inputs.size() == 1, "it takes one input");
    return inputs.getFirst();
  }
}
