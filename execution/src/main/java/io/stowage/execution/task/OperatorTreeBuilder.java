package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.aggregate.DistinctAggregateFusion;
import io.stowage.execution.aggregate.FoldOperator;
import io.stowage.execution.aggregate.HashAggregateOperator;
import io.stowage.execution.aggregate.PartialAggregateOperator;
import io.stowage.execution.aggregate.StreamAggregateOperator;
import io.stowage.execution.filter.RuntimeFilterBuilder;
import io.stowage.execution.filter.RuntimeJoinFilter;
import io.stowage.execution.join.HashJoinOperator;
import io.stowage.execution.join.MergeJoinOperator;
import io.stowage.execution.join.SharedJoinBuildSide;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.LazyOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.rowwise.ConcatOperator;
import io.stowage.execution.rowwise.ExpandOperator;
import io.stowage.execution.rowwise.FilterOperator;
import io.stowage.execution.rowwise.LimitOperator;
import io.stowage.execution.rowwise.ProjectOperator;
import io.stowage.execution.rowwise.RowGeneratorOperator;
import io.stowage.execution.rowwise.UnnestOperator;
import io.stowage.execution.sort.SortOperator;
import io.stowage.execution.sort.SortedMergeOperator;
import io.stowage.execution.sort.SubpartitionGroupingOperator;
import io.stowage.execution.sort.TopNOperator;
import io.stowage.execution.spill.BucketingOperator;
import io.stowage.execution.window.FirstOfGroupOperator;
import io.stowage.execution.window.RangeSummaryOperator;
import io.stowage.execution.window.TopNPerGroupOperator;
import io.stowage.execution.window.WindowAcrossRanges;
import io.stowage.execution.window.WindowOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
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
import io.stowage.model.property.Distribution;
import io.stowage.storage.write.TableWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the tree of operators for one task from the stage's plan. Each operator is wrapped so that
 * its output is counted.
 */
final class OperatorTreeBuilder {
  private static final int SPARSE_ONE_IN = 4;

  private final TaskContext context;
  private final LeafOperatorFactory leaves;
  private final OperatorMetrics metrics;
  private final SharedJoinBuildCache builds;
  private final RuntimeFilterPushdown filters = new RuntimeFilterPushdown();

  OperatorTreeBuilder(
      TaskContext context,
      LeafOperatorFactory leaves,
      OperatorMetrics metrics,
      SharedJoinBuildCache builds) {
    this.context = context;
    this.leaves = leaves;
    this.metrics = metrics;
    this.builds = builds;
    metrics.timer().watch(context);
  }

  BatchOperator build(NumberedPlanNode node) {
    return filters.over(
        node, metrics.meter(node, fusedAggregates(node).orElseGet(() -> operator(node))));
  }

  /** Both aggregates of a DISTINCT as one, unless the lower seems to drop most rows anyway. */
  private Optional<BatchOperator> fusedAggregates(NumberedPlanNode node) {
    if (node.inputs().size() != 1 || node.input().inputs().size() != 1) {
      return Optional.empty();
    }
    NumberedPlanNode lower = node.input();
    if (lower.plan().estimate().rows() < lower.input().plan().estimate().rows() / SPARSE_ONE_IN
        || filters.hasMandatoryAt(lower)) {
      return Optional.empty();
    }
    return DistinctAggregateFusion.of(node.plan().operator(), lower.plan().operator())
        .map(
            fusion ->
                new LazyOperator(
                    node.columns(),
                    () ->
                        fusion.over(
                            context,
                            distinctInput(node, lower),
                            size -> metrics.add(lower, size),
                            groups -> metrics.meter(lower, groups))));
  }

  /** An exchange's rows have been kept once already, so keeping them by buckets risks little. */
  private BatchOperator distinctInput(NumberedPlanNode upper, NumberedPlanNode lower) {
    boolean divides =
        lower.input().plan().operator() instanceof Exchange
            && upper.plan().estimate().rows()
                > lower.input().plan().estimate().rows() / Batch.TARGET_ROWS;
    return divides ? new BucketingOperator(context, input(lower)) : input(lower);
  }

  private BatchOperator operator(NumberedPlanNode node) {
    return switch (node.plan().operator()) {
      case TableScan scan ->
          combine(node, leaves.files(context, node, scan.scan(), filters.scanFiltersOf(node)));
      case MaterializedScan _, Exchange _ -> combine(node, leaves.materialized(context, node));
      case Values values -> RowGeneratorOperator.of(values, leaves.portion(node));
      case RecursiveRows _ ->
          throw new IllegalArgumentException("the coordinator supplies a recursion's rows");
      case GenerateSeries series -> RowGeneratorOperator.of(series, leaves.portion(node));
      case Filter filter ->
          new FilterOperator(filter, build(JoinFilterFusion.inputOf(filter, node.input())));
      case Project project -> ProjectOperator.of(project, input(node));
      case Unnest unnest -> new UnnestOperator(unnest, input(node));
      case Expand expand ->
          new ExpandOperator(expand, coalesced(node.input()), !node.order().isEmpty());
      case HashJoin join -> hashJoin(node, join);
      case MergeJoin join -> mergeJoin(node, join);
      case HashAggregate plan -> new HashAggregateOperator(context, plan, input(node));
      case StreamAggregate plan -> new StreamAggregateOperator(context, plan, input(node));
      case PartialAggregate plan -> new PartialAggregateOperator(context, plan, input(node));
      case Window window
          when window.keys().equals(keysOfSingleRows(node.input()))
              && WindowOperator.onlyNumbersRows(window) ->
          WindowOperator.ofSingleRows(window, input(node));
      case Window window -> new WindowOperator(context, window, input(node));
      case Fold fold -> new FoldOperator(context, fold, input(node), !node.order().isEmpty());
      case SpreadWindow spread -> spreadWindow(node, spread);
      case TopNPerGroup plan ->
          node.order().isEmpty()
              ? new TopNPerGroupOperator(context, plan, input(node))
              : new FirstOfGroupOperator(plan, input(node));
      case Limit limit -> new LimitOperator(limit.offset(), limit.count(), input(node));
      case PartialLimit limit -> new LimitOperator(0, limit.count(), input(node));
      case TopN top -> new TopNOperator(context, top, input(node));
      case Sort sort -> SortOperator.of(context, sort, input(node));
      case UnionAll union -> combine(node, branches(node, union));
      case TableWrite write when write.layout().subpartitioning().isPresent() ->
          new SubpartitionGroupingOperator(
              context,
              write.layout(),
              TableWriter.MOST_OPEN_SUBPARTITIONS,
              ProjectOperator.keeping(node.columns(), coalesced(node.input())));
      case ResultSink _, TableWrite _, DeletionVectorWrite _ ->
          ProjectOperator.keeping(node.columns(), input(node));
    };
  }

  /** The keys that no two of a node's rows share, if it picks the first row of each group. */
  private static @Nullable List<Column> keysOfSingleRows(NumberedPlanNode node) {
    return node.plan().operator() instanceof TopNPerGroup top && !node.order().isEmpty()
        ? top.keys()
        : null;
  }

  private BatchOperator input(NumberedPlanNode node) {
    return build(node.input());
  }

  private BatchOperator coalesced(NumberedPlanNode node) {
    return new CoalesceBatchesOperator(build(node));
  }

  /** Merges a node's streams if it claims an order, and otherwise reads them one by one. */
  private BatchOperator combine(NumberedPlanNode node, List<BatchOperator> streams) {
    if (streams.size() == 1) {
      return streams.getFirst();
    }
    return new CoalesceBatchesOperator(
        node.order().isEmpty() || streams.isEmpty()
            ? new ConcatOperator(node.columns(), streams)
            : new SortedMergeOperator(context, node.order(), streams));
  }

  private List<BatchOperator> branches(NumberedPlanNode node, UnionAll union) {
    List<BatchOperator> branches = new ArrayList<>();
    for (int i = 0; i < node.inputs().size(); i++) {
      if (leaves.namesAnyOf(node.inputs().get(i))) {
        BatchOperator branch = build(node.inputs().get(i));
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
  private BatchOperator mergeJoin(NumberedPlanNode node, MergeJoin merge) {
    Join join = merge.join();
    JoinSide first =
        Collections.min(
            List.of(JoinSide.values()),
            Comparator.comparing((JoinSide side) -> join.kind().keepsUnmatched(side.other()))
                .thenComparingLong(side -> side.of(node.inputs()).plan().estimate().rows()));
    NumberedPlanNode leader = first.of(node.inputs());
    NumberedPlanNode follower = first.other().of(node.inputs());
    boolean sparse =
        leader.plan().estimate().rows() < follower.plan().estimate().rows() / SPARSE_ONE_IN;
    RuntimeFilterBuilder filterBuilder =
        RuntimeFilterBuilder.ofSorted(context, join, first, coalesced(leader));
    BatchOperator second =
        filtered(
            follower,
            () -> filterBuilder.buildFiltersFromSorted(merge.directions().getFirst(), sparse));
    List<BatchOperator> inputs = first.pair(filterBuilder, new CoalesceBatchesOperator(second));
    return new MergeJoinOperator(
        context, merge, inputs.getFirst(), inputs.getLast(), !node.order().isEmpty());
  }

  private BatchOperator hashJoin(NumberedPlanNode node, HashJoin join) {
    boolean keepOrder = !node.order().isEmpty();
    NumberedPlanNode build = join.build().of(node.inputs());
    NumberedPlanNode probe = join.build().other().of(node.inputs());
    if (!(build.plan().distribution() instanceof Distribution.Replicated)
        || join.join().kind().tracksMatchesOf(join.build())) {
      RuntimeFilterBuilder filterBuilder =
          new RuntimeFilterBuilder(context, join.join(), join.build(), build(build));
      List<BatchOperator> inputs =
          join.build().pair(filterBuilder, filtered(probe, filterBuilder::buildFilters));
      return HashJoinOperator.ofProbeInOrder(context, join, inputs, probe.order(), keepOrder);
    }
    return new LazyOperator(
        node.columns(),
        () -> {
          SharedJoinBuildCache.LoadedBuild shared = shared(join, build, (_, rows) -> rows);
          return new HashJoinOperator(
              context, join, shared.side(), filtered(probe, shared::filters), keepOrder);
        });
  }

  /**
   * Builds a join's input lazily, once the other input has produced the run-time filters for it.
   */
  private BatchOperator filtered(NumberedPlanNode node, Supplier<List<RuntimeJoinFilter>> learned) {
    return new LazyOperator(
        node.columns(),
        () -> {
          filters.place(node, learned.get());
          return build(node);
        });
  }

  private BatchOperator spreadWindow(NumberedPlanNode node, SpreadWindow spread) {
    return switch (spread.step()) {
      case TOTALS -> new LazyOperator(node.columns(), () -> joinedToTotals(node, spread.totals()));
      case RANGES -> input(node);
      case SUMMARY -> new RangeSummaryOperator(spread, leaves.partition(), input(node));
      case ACROSS_RANGES ->
          new LazyOperator(
              node.columns(),
              () ->
                  WindowAcrossRanges.of(
                      context,
                      spread,
                      leaves.partition(),
                      build(node.inputs().getLast()),
                      () -> input(node)));
    };
  }

  /** A worker's tasks merge the states of all tasks once, and look each row's totals up. */
  private BatchOperator joinedToTotals(NumberedPlanNode node, Aggregate totals) {
    List<Column> renamed = new ArrayList<>(totals.columns(List.of()));
    List<Join.Key> keys = new ArrayList<>();
    for (Column key : totals.keys()) {
      renamed.set(keys.size(), new Column(-1 - keys.size(), key.name(), key.type()));
      keys.add(new Join.Key(key, renamed.get(keys.size()), true));
    }
    HashJoin join =
        new HashJoin(new Join(JoinKind.INNER, keys, Literal.TRUE, node.columns()), JoinSide.RIGHT);
    SharedJoinBuildCache.LoadedBuild merged =
        shared(
            join,
            node.inputs().getLast(),
            (lasting, states) ->
                ProjectOperator.picking(
                    renamed,
                    IntStream.range(0, renamed.size()).toArray(),
                    new HashAggregateOperator(lasting, new HashAggregate(totals), states)));
    return new HashJoinOperator(context, join, merged.side(), input(node), !node.order().isEmpty());
  }

  private SharedJoinBuildCache.LoadedBuild shared(
      HashJoin join,
      NumberedPlanNode build,
      BiFunction<TaskContext, BatchOperator, BatchOperator> prepare) {
    SharedJoinBuildCache.LoadedBuild shared =
        builds.get(
            build.number(),
            metrics.checkpoint(),
            lasting -> {
              try (RuntimeFilterBuilder rows =
                  new RuntimeFilterBuilder(
                      lasting,
                      join.join(),
                      join.build(),
                      prepare.apply(
                          lasting,
                          new OperatorTreeBuilder(lasting, leaves, metrics, builds)
                              .build(build)))) {
                return new SharedJoinBuildCache.LoadedBuild(
                    SharedJoinBuildSide.load(lasting, join, rows),
                    rows.buildFilters(),
                    metrics.of(build));
              }
            });
    metrics.adopt(build, shared.measures());
    return shared;
  }
}
