package io.stowage.optimizer.cost;

import io.stowage.model.expr.Operand;
import io.stowage.model.layout.Cluster;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Spread;
import io.stowage.model.table.Table;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.property.Wanted;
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

  private final Cluster cluster;
  private final Widths widths;
  private final Map<List<Object>, Scheme> freshSchemes = new HashMap<>();
  private final Map<List<Scheme>, Scheme> commonCuts = new HashMap<>();
  private final Map<Scheme, Double> largestShares = new HashMap<>();

  public CostModel(Cluster cluster, Widths widths) {
    this.cluster = cluster;
    this.widths = widths;
  }

  public Cluster cluster() {
    return cluster;
  }

  /**
   * Records how unevenly a range-partitioned table fills its ranges, which column statistics do not
   * show.
   */
  public void observe(Table table) {
    if (table.layout().spread() instanceof Spread.Partitioned spread
        && spread.slices().routing() instanceof Routing.Range) {
      double share =
          (double) table.statistics().largestSliceRows() / Math.max(1, table.statistics().rows());
      largestShares.merge(spread.slices(), share, Math::max);
    }
  }

  /** The cost of work on rows that are spread as given. */
  public double of(double work, Estimate rows, Wanted distribution) {
    return switch (distribution) {
      case Wanted.Any _ -> work;
      case Wanted.Replicated _ -> work * cluster.workers();
      case Wanted.Single _, Wanted.Routed _ -> {
        double overrun =
            work * largestShare(rows, distribution) - Math.max(work / cluster.slices(), BRIEF_TASK);
        yield work + Math.max(0, overrun) * cluster.slices() * WASTED_SHARE_OF_WAITING;
      }
    };
  }

  /** The share of the rows that the busiest task gets. */
  public double largestShare(Estimate rows, Wanted distribution) {
    return switch (distribution) {
      case Wanted.Any _ -> 1.0 / cluster.slices();
      case Wanted.Single _, Wanted.Replicated _ -> 1;
      case Wanted.Routed(Scheme scheme, List<Operand> keys, boolean _) ->
          Math.max(
              rows.topShare(keys), largestShares.getOrDefault(scheme, 1.0 / scheme.partitions()));
    };
  }

  /** The work lost to cache misses in this many lookups into each task's hash table. */
  public double misses(Estimate table, Wanted distribution, double looks) {
    return Work.misses(looks, table.bytes() * largestShare(table, distribution));
  }

  /**
   * The work of writing out and reading back what does not fit the memory that a worker's tasks
   * share.
   */
  public double spill(Estimate held, Wanted distribution, double bytesAffected) {
    double share = Math.max(largestShare(held, distribution), 1.0 / cluster.workers());
    return held.bytes() * share > cluster.workerMemory() ? Work.spill(bytesAffected) : 0;
  }

  public double exchange(Estimate rows, Wanted distribution) {
    return switch (distribution) {
      case Wanted.Any _ ->
          throw new IllegalArgumentException("no exchange is needed for any distribution");
      case Wanted.Single _ ->
          Work.stage(cluster.slices(), 1) + of(Work.route(rows), rows, distribution);
      case Wanted.Replicated _ ->
          Work.stage(1, cluster.workers()) + of(Work.route(rows), rows, distribution);
      case Wanted.Routed routed ->
          Work.stage(cluster.slices(), routed.scheme().partitions())
              + of(Work.route(rows), rows, distribution);
    };
  }

  /**
   * Whether a broadcast seems to fit, and to move no more than repartitioning both inputs would.
   */
  public boolean mayBroadcast(Estimate build, Estimate probe) {
    return build.bytes() <= cluster.workerMemory()
        && build.bytes() * (cluster.workers() - 1) <= probe.bytes();
  }

  /**
   * The scheme for a new exchange of this many bytes. Its bounds are a subset of the placement's
   * slice bounds.
   */
  public Scheme freshScheme(List<? extends Operand> keys, double bytes) {
    Routing routing = Routing.hash(keys.stream().map(Operand::type).toList());
    int slices = cluster.slices();
    int width = widths.forHashes(bytes, slices);
    return freshSchemes.computeIfAbsent(
        List.of(routing, width),
        _ ->
            Scheme.of(
                routing,
                width == slices
                    ? cluster.sliceBounds()
                    : IntStream.range(1, width)
                        .mapToObj(i -> cluster.sliceBounds().get(i * slices / width - 1))
                        .toList()));
  }

  /**
   * The coarsest scheme that refines both, which must have the same routing. The result is cached.
   */
  public Scheme commonCut(Scheme a, Scheme b) {
    return commonCuts.computeIfAbsent(List.of(a, b), _ -> b.refines(a) ? b : a.cutAt(b.bounds()));
  }

  /** The number of range partitions in which to sort this many bytes. */
  public int ranges(double bytes) {
    return widths.forRanges(bytes, cluster.slices());
  }
}
