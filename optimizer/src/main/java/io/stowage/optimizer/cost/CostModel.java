package io.stowage.optimizer.cost;

import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Table;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.estimate.RoundEstimates;
import io.stowage.optimizer.property.RequiredDistribution;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Turns an operator's work into its cost on a given cluster. The cost is the total work, plus a
 * charge for the cores that wait while the largest partition finishes. So reusing a skewed or
 * coarse layout can cost more than moving the rows.
 *
 * <p>An operator's cost depends only on the properties required of it, never on which plan was
 * chosen for its inputs. That is why the search needs to keep only the cheapest plan for each
 * requirement.
 */
public final class CostModel {
  /** A task shorter than this, in nanoseconds, is not charged for making others wait. */
  private static final double BRIEF_TASK = 50e6;

  /** Other jobs can use most of the cores that wait. */
  private static final double WASTED_SHARE_OF_WAITING = 0.1;

  private final ClusterShape cluster;
  private final ExchangeWidthPolicy widths;
  private final Map<List<Object>, Scheme> freshSchemes = new HashMap<>();
  private final Map<List<Scheme>, Scheme> commonCuts = new HashMap<>();
  private final Map<Scheme, Double> largestShares = new HashMap<>();

  public CostModel(ClusterShape cluster, ExchangeWidthPolicy widths) {
    this.cluster = cluster;
    this.widths = widths;
  }

  public ClusterShape cluster() {
    return cluster;
  }

  /**
   * Records how unevenly a range-partitioned table fills its ranges, which column statistics do not
   * show.
   */
  public void observe(Table table) {
    if (table.layout().partitioning() instanceof TablePartitioning.Partitioned spread
        && spread.slices().routing() instanceof Routing.Range) {
      double share =
          (double) table.statistics().largestSliceRows() / Math.max(1, table.statistics().rows());
      largestShares.merge(spread.slices(), RoundEstimates.of(share), Math::max);
    }
  }

  /** For the ranges of each table that was observed, the share of the rows in the fullest. */
  public Map<Scheme, Double> observed() {
    return Collections.unmodifiableMap(largestShares);
  }

  /** The cost of work on rows that are spread as given. */
  public double of(double work, OutputEstimate rows, RequiredDistribution distribution) {
    return switch (distribution) {
      case RequiredDistribution.Any _ -> work;
      case RequiredDistribution.Replicated _ -> work * cluster.workers();
      case RequiredDistribution.Single _, RequiredDistribution.Routed _ -> {
        double overrun =
            work * largestShare(rows, distribution) - Math.max(work / cluster.slices(), BRIEF_TASK);
        yield work + Math.max(0, overrun) * cluster.slices() * WASTED_SHARE_OF_WAITING;
      }
    };
  }

  /** The share of the rows that the busiest task gets. */
  public double largestShare(OutputEstimate rows, RequiredDistribution distribution) {
    return switch (distribution) {
      case RequiredDistribution.Any _ -> 1.0 / cluster.slices();
      case RequiredDistribution.Single _, RequiredDistribution.Replicated _ -> 1;
      case RequiredDistribution.Routed(Scheme scheme, List<ColumnOrLiteral> keys, boolean _) ->
          Math.max(
              rows.topShare(keys), largestShares.getOrDefault(scheme, 1.0 / scheme.partitions()));
    };
  }

  /** The work lost to cache misses in this many lookups into each task's hash table. */
  public double cacheMisses(
      OutputEstimate table, RequiredDistribution distribution, double lookups) {
    return OperatorCosts.cacheMisses(lookups, table.bytes() * largestShare(table, distribution));
  }

  /**
   * The work of writing out and reading back what does not fit the memory that a worker's tasks
   * share.
   */
  public double spill(
      OutputEstimate materialized, RequiredDistribution distribution, double bytesAffected) {
    double share = Math.max(largestShare(materialized, distribution), 1.0 / cluster.workers());
    return materialized.bytes() * share > cluster.workerMemory()
        ? OperatorCosts.spill(bytesAffected)
        : 0;
  }

  public double exchange(OutputEstimate rows, RequiredDistribution distribution) {
    return switch (distribution) {
      case RequiredDistribution.Any _ ->
          throw new IllegalArgumentException("no exchange is needed for any distribution");
      case RequiredDistribution.Single _ ->
          OperatorCosts.stage(cluster.slices(), 1)
              + of(OperatorCosts.route(rows), rows, distribution);
      case RequiredDistribution.Replicated _ ->
          OperatorCosts.stage(1, cluster.workers())
              + of(OperatorCosts.route(rows), rows, distribution);
      case RequiredDistribution.Routed routed ->
          OperatorCosts.stage(
                  cluster.slices(), Math.min(routed.scheme().partitions(), cluster.workers()))
              + of(OperatorCosts.route(rows), rows, distribution);
    };
  }

  /**
   * Whether a broadcast seems to fit, and to move no more than repartitioning both inputs would.
   */
  public boolean mayBroadcast(OutputEstimate build, OutputEstimate probe) {
    return fitsOneWorker(build) && build.bytes() * (cluster.workers() - 1) <= probe.bytes();
  }

  public boolean fitsOneWorker(OutputEstimate rows) {
    return rows.bytes() <= cluster.workerMemory();
  }

  /**
   * The scheme for a new exchange of this many bytes. Its bounds are a subset of its group's slice
   * bounds.
   */
  public Scheme freshScheme(List<? extends ColumnOrLiteral> keys, double bytes) {
    Routing routing = Routing.hash(keys.stream().map(ColumnOrLiteral::type).toList());
    ColocationGroup group = groupFor(bytes);
    int slices = group.width(cluster.widths().clusterSlices());
    int width =
        widths.forKeys(keys.size(), slices).forHashes(bytes, slices, cluster.widths().narrowest());
    List<RoutingPoint> bounds =
        slices == cluster.slices() ? cluster.sliceBounds() : Scheme.evenHashBounds(slices);
    return freshSchemes.computeIfAbsent(
        List.of(routing, width, slices),
        _ ->
            Scheme.of(
                    routing,
                    width == slices
                        ? bounds
                        : IntStream.range(1, width)
                            .mapToObj(i -> bounds.get(i * slices / width - 1))
                            .toList())
                .in(group));
  }

  /** The group whose workers receive an exchange: the job's, unless it is far too small. */
  public ColocationGroup groupFor(double bytes) {
    return cluster.widths().overwhelms(cluster.slices(), bytes)
        ? ColocationGroup.CLUSTER
        : cluster.group();
  }

  /**
   * The coarsest scheme that refines both, which must have the same routing. The result is cached.
   */
  public Scheme commonCut(Scheme a, Scheme b) {
    return commonCuts.computeIfAbsent(List.of(a, b), _ -> b.refines(a) ? b : a.cutAt(b.bounds()));
  }

  /** Whether this many bytes are worth so many partitions of an exchange. */
  public boolean fills(double bytes, int partitions) {
    return bytes >= (double) partitions * widths.bytesPerPartition();
  }

  /** The number of range partitions in which to sort this many bytes. */
  public int ranges(double bytes) {
    return widths.forRanges(bytes, groupFor(bytes).width(cluster.widths().clusterSlices()));
  }
}
