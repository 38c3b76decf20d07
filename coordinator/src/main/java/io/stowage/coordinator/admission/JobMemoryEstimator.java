package io.stowage.coordinator.admission;

import io.stowage.catalog.placement.Copyset;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.Exchange;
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
import io.stowage.model.property.Distribution;
import java.util.stream.Stream;

/** Estimates how much of the workers' memory a plan would fill if it never spilled. */
public record JobMemoryEstimator(int workers) {
  /** The share of the workers on which its rows can be kept. Any holder may run a partition. */
  public double reachOf(JobPlan plan) {
    long most =
        plan.nodes()
            .filter(node -> kept(node) > 0)
            .flatMap(node -> Stream.concat(Stream.of(node), node.inputs().stream()))
            .mapToLong(
                node ->
                    switch (node.distribution()) {
                      case Distribution.Single _ -> 1;
                      case Distribution.Partitioned spread ->
                          (long) Copyset.COPIES * spread.scheme().partitions();
                      case Distribution.Scattered _, Distribution.Replicated _ -> workers;
                    })
            .max()
            .orElse(1);
    return Math.min(1, (double) most / workers);
  }

  /** The mean over all workers, of which it may use only some. */
  public long of(JobPlan plan) {
    double materialized =
        plan.materialized().values().stream()
            .mapToDouble(shared -> Math.max(share(shared), heaviestPath(shared)))
            .sum();
    // A wild estimate saturates here, where a sum of longs would wrap.
    return (long) (materialized + heaviestPath(plan.root()));
  }

  /**
   * An operator holds its rows while those below it work, but it reads its inputs one at a time.
   */
  private double heaviestPath(PhysicalPlan node) {
    return kept(node) + node.inputs().stream().mapToDouble(this::heaviestPath).max().orElse(0);
  }

  private double kept(PhysicalPlan node) {
    return switch (node.operator()) {
      case HashJoin join -> share(join.build().of(node.inputs()));
      case HashAggregate _, TopN _, TopNPerGroup _ -> share(node);
      case Sort sort -> sort.presorted() == 0 ? share(node) : 0;
      case Exchange _, ResultSink _ -> share(node.input());
      case TableScan _,
          MaterializedScan _,
          Values _,
          GenerateSeries _,
          RecursiveRows _,
          Filter _,
          Project _,
          Expand _,
          Unnest _,
          MergeJoin _,
          StreamAggregate _,
          PartialAggregate _,
          Fold _,
          Window _,
          SpreadWindow _,
          Limit _,
          PartialLimit _,
          UnionAll _,
          TableWrite _,
          DeletionVectorWrite _ ->
          0;
    };
  }

  /** The mean worker's part of a node's output. */
  private double share(PhysicalPlan node) {
    double bytes = (double) node.estimate().bytes();
    return switch (node.distribution()) {
      case Distribution.Replicated _ -> bytes;
      case Distribution.Single _, Distribution.Scattered _, Distribution.Partitioned _ ->
          bytes / workers;
    };
  }
}
