package io.stowage.execution.task;

import io.stowage.execution.aggregate.HashAggregateOperator;
import io.stowage.execution.aggregate.PartialAggregateOperator;
import io.stowage.execution.aggregate.StreamAggregateOperator;
import io.stowage.execution.filter.KeyFilter;
import io.stowage.execution.filter.Scout;
import io.stowage.execution.join.BuildSide;
import io.stowage.execution.join.HashJoinOperator;
import io.stowage.execution.join.MergeJoinOperator;
import io.stowage.execution.operator.Coalesce;
import io.stowage.execution.operator.Deferred;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.rowwise.Concatenation;
import io.stowage.execution.rowwise.ExpandOperator;
import io.stowage.execution.rowwise.FilterOperator;
import io.stowage.execution.rowwise.GeneratedRows;
import io.stowage.execution.rowwise.LimitOperator;
import io.stowage.execution.rowwise.ProjectOperator;
import io.stowage.execution.sort.MergeOperator;
import io.stowage.execution.sort.SortOperator;
import io.stowage.execution.sort.TopNOperator;
import io.stowage.execution.window.FirstOfGroupOperator;
import io.stowage.execution.window.TopNPerGroupOperator;
import io.stowage.execution.window.WindowOperator;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.Side;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.property.Distribution;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Builds the tree of operators for one task from the stage's plan. Each operator is wrapped so that
 * its output is counted.
 */
final class Assembly {
  private static final int SPARSE_ONE_IN = 4;

  private final TaskContext context;
  private final Leaves leaves;
  private final Meters meters;
  private final SharedBuilds builds;
  private final Filters filters = new Filters();

  Assembly(TaskContext context, Leaves leaves, Meters meters, SharedBuilds builds) {
    this.context = context;
    this.leaves = leaves;
    this.meters = meters;
    this.builds = builds;
  }

  Operator build(Node node) {
    return filters.over(node, meters.meter(node, operator(node)));
  }

  private Operator operator(Node node) {
    return switch (node.plan().operator()) {
      case TableScan scan ->
          combine(node, leaves.files(context, node, scan.scan(), filters.sievesOf(node)));
      case HeldScan _, Exchange _ -> combine(node, leaves.held(context, node));
      case Values values -> GeneratedRows.of(values, leaves.stretch(node));
      case Series series -> GeneratedRows.of(series, leaves.stretch(node));
      case Filter filter -> new FilterOperator(filter, input(node));
      case Project project -> ProjectOperator.of(project, input(node));
      case Expand expand -> new ExpandOperator(expand, coalesced(node.input()));
      case HashJoin join -> hashJoin(node, join);
      case MergeJoin join -> mergeJoin(node, join);
      case HashAggregate plan -> new HashAggregateOperator(context, plan, input(node));
      case StreamAggregate plan -> new StreamAggregateOperator(context, plan, input(node));
      case PartialAggregate plan -> new PartialAggregateOperator(context, plan, input(node));
      case Window window -> new WindowOperator(context, window, input(node));
      case TopNPerGroup plan ->
          node.order().isEmpty()
              ? new TopNPerGroupOperator(context, plan, input(node))
              : new FirstOfGroupOperator(plan, input(node));
      case Limit limit -> new LimitOperator(limit.offset(), limit.count(), input(node));
      case PartialLimit limit -> new LimitOperator(0, limit.count(), input(node));
      case TopN top -> new TopNOperator(context, top, input(node));
      case Sort sort -> SortOperator.of(context, sort, input(node));
      case UnionAll union -> combine(node, branches(node, union));
      case Result _, TableWrite _ -> ProjectOperator.keeping(node.columns(), input(node));
    };
  }

  private Operator input(Node node) {
    return build(node.input());
  }

  private Operator coalesced(Node node) {
    return new Coalesce(build(node));
  }

  /** Merges a node's streams if it claims an order, and otherwise reads them one by one. */
  private Operator combine(Node node, List<Operator> streams) {
    if (streams.size() == 1) {
      return streams.getFirst();
    }
    return new Coalesce(
        node.order().isEmpty() || streams.isEmpty()
            ? new Concatenation(node.columns(), streams)
            : new MergeOperator(context, node.order(), streams));
  }

  private List<Operator> branches(Node node, UnionAll union) {
    List<Operator> branches = new ArrayList<>();
    for (int i = 0; i < node.inputs().size(); i++) {
      if (leaves.namesAnyOf(node.inputs().get(i))) {
        Operator branch = build(node.inputs().get(i));
        int[] positions = branch.positionsOf(union.sources().get(i));
        branches.add(ProjectOperator.picking(union.columns(), positions, branch));
      }
    }
    return branches;
  }

  /**
   * Builds a merge join. The smaller input is read first and filters the other, unless the join
   * returns the other's unmatched rows.
   */
  private Operator mergeJoin(Node node, MergeJoin merge) {
    Join join = merge.join();
    Side first =
        Collections.min(
            List.of(Side.values()),
            Comparator.comparing((Side side) -> join.kind().keepsUnmatched(side.other()))
                .thenComparingLong(side -> side.of(node.inputs()).plan().estimate().rows()));
    Node leader = first.of(node.inputs());
    Node follower = first.other().of(node.inputs());
    boolean sparse =
        leader.plan().estimate().rows() < follower.plan().estimate().rows() / SPARSE_ONE_IN;
    Scout scout = new Scout(context, join, first, coalesced(leader));
    Operator second =
        filtered(follower, () -> scout.reportSorted(merge.directions().getFirst(), sparse));
    List<Operator> inputs = first.pair(scout, new Coalesce(second));
    return new MergeJoinOperator(context, merge, inputs.getFirst(), inputs.getLast());
  }

  private Operator hashJoin(Node node, HashJoin join) {
    boolean keepOrder = !node.order().isEmpty();
    Node build = join.build().of(node.inputs());
    Node probe = join.build().other().of(node.inputs());
    if (!(build.plan().distribution() instanceof Distribution.Replicated)
        || join.join().kind().tracksMatchesOf(join.build())) {
      Scout scout = new Scout(context, join.join(), join.build(), build(build));
      List<Operator> inputs = join.build().pair(scout, filtered(probe, scout::report));
      return new HashJoinOperator(context, join, inputs.getFirst(), inputs.getLast(), keepOrder);
    }
    return new Deferred(
        node.columns(),
        () -> {
          SharedBuilds.Build shared = shared(join, build);
          return new HashJoinOperator(
              context, join, shared.side(), filtered(probe, shared::filters), keepOrder);
        });
  }

  /**
   * Builds a join's input lazily, once the other input has produced the run-time filters for it.
   */
  private Operator filtered(Node node, Supplier<List<KeyFilter>> learned) {
    return new Deferred(
        node.columns(),
        () -> {
          filters.place(node, learned.get());
          return build(node);
        });
  }

  private SharedBuilds.Build shared(HashJoin join, Node build) {
    SharedBuilds.Build shared =
        builds.get(
            build.number(),
            meters.cancellation(),
            lasting -> {
              try (Scout rows =
                  new Scout(
                      lasting,
                      join.join(),
                      join.build(),
                      new Assembly(lasting, leaves, meters, builds).build(build))) {
                return new SharedBuilds.Build(
                    BuildSide.load(lasting, join, rows), rows.report(), meters.of(build));
              }
            });
    meters.adopt(build, shared.measures());
    return shared;
  }
}
