package io.stowage.coordinator.statement;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.table.RangeGrowthPolicy;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Plans ALTER TABLE ... SPLIT LARGE PARTITIONS, by which a range table gets new partitions as it
 * grows. Only the files that span a new bound are rewritten.
 *
 * <p>Unlike SPLIT PARTITION, it makes each new partition a slice of its own, on other workers. So
 * that co-located tables stay so, it first adopts the bounds that a {@linkplain
 * OvergrownTableFinder sibling} has gained, and chooses bounds of its own only in slices that those
 * leave whole.
 */
record SplitLargePartitionsPlanner(
    Catalog catalog,
    PlanningSnapshot snapshot,
    OptimizerSettings settings,
    SqlStatement.SplitLargePartitions statement) {
  /** Bounds the files and the messages of one job, whatever target a user asks for. */
  private static final int MOST_NEW_PARTITIONS = 10_000;

  PlannedStatement planStatement() {

    Table table = snapshot.tables().get(statement.table());
    TablePartitioning.Partitioned ranges =
        RangeGrowthPolicy.rangesOf(table)
            .orElseThrow(
                () ->
                    new StowageException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "table \"%s\" has no range bounds; use SPLIT PARTITION, or SET another layout"
                            .formatted(table.name())));
    snapshot.requireTwoMachines(table.name());
    List<RoutingPoint> adopted =
        catalog.call(new CatalogQuery.FindOvergrownTables(Optional.of(table.name()))).stream()
            .flatMap(overgrown -> overgrown.boundsToAdopt().stream())
            .toList();
    var assumption =
        new TableVersionAssumption(table.name(), table.layoutVersion(), OptionalLong.empty());
    return new PlannedStatement(
        new JobReadWriteSet(
            List.of(assumption), statement.writes(), snapshot.purpose(!adopted.isEmpty())),
        context -> run(table, ranges, adopted, context));
  }

  private AttemptResult run(
      Table table,
      TablePartitioning.Partitioned ranges,
      List<RoutingPoint> adopted,
      AttemptContext context)
      throws InterruptedException {
    PartitionRewriter rewriter = new PartitionRewriter(snapshot, settings, table, context);
    RangeGrowthPolicy policy = policyFor(context.input(table.name()));
    Routing.Range routing = (Routing.Range) ranges.slices().routing();
    Scheme aligned = ranges.slices().grownAt(adopted);
    List<RoutingPoint> chosen = new ArrayList<>();
    for (int slice : policy.oversized()) {
      RoutingInterval interval = ranges.slices().interval(slice);
      if (aligned.partitionsOf(interval).count() == 1) {
        chosen.addAll(
            rewriter.boundsWhere(
                rewriter.filesWhere(file -> interval.contains(file.interval(), routing)),
                ranges.keys(),
                routing,
                "ahead / %1$d > previous / %1$d".formatted(policy.targetRows())));
      }
    }
    Scheme slices = aligned.grownAt(chosen);
    if (slices.equals(ranges.slices())) {
      return AttemptResult.NOTHING;
    }
    var grown =
        new TablePartitioning.Partitioned(
            ranges.scheme().cutAt(addedBounds(ranges.slices(), slices)), ranges.keys(), slices);
    return AttemptResult.of(
        BackgroundRewriter.rewrite(
            catalog, rewriter, grown, file -> slices.partitionsOf(file.interval()).count() > 1));
  }

  private RangeGrowthPolicy policyFor(TableManifest table) {
    long least = table.table().statistics().rows() / MOST_NEW_PARTITIONS;
    return statement.targetRows().isPresent()
        ? RangeGrowthPolicy.withTarget(table, Math.max(least, statement.targetRows().getAsInt()))
        : RangeGrowthPolicy.of(table, snapshot.cluster().slices());
  }

  private static List<RoutingPoint> addedBounds(Scheme before, Scheme after) {
    Set<RoutingPoint> old = Set.copyOf(before.bounds());
    return after.bounds().stream().filter(bound -> !old.contains(bound)).toList();
  }
}
