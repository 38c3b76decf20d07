package io.stowage.optimizer.memo;

import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TablePart;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.CardinalityEstimator;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.estimate.RoundEstimates;
import io.stowage.optimizer.property.OfferedPartitioning;
import io.stowage.optimizer.property.OfferedProperties;
import io.stowage.optimizer.prune.ScanPruningEstimator;
import java.util.List;

/**
 * The view of stored tables that a planner is given.
 *
 * @param layouts whether it knows how they are partitioned and sorted
 * @param secondLayouts whether it may choose to read their second layouts
 * @param contents whether it may rely on what any write can change: their unique keys, and that a
 *     second layout has no remainder
 */
public record PlannerTableView(
    TableLookup tables, boolean layouts, boolean secondLayouts, boolean contents) {
  private static final Layout UNKNOWN =
      new Layout(new TablePartitioning.Unpartitioned(Integer.MAX_VALUE), List.of());

  public Layout layoutOf(Scan scan) {
    return layouts ? tables.get(scan.table()).layoutOf(scan.part()) : UNKNOWN;
  }

  public boolean isExternal(Scan scan) {
    return tables.get(scan.table()).isExternal();
  }

  /** All rows of the files that a scan reads. Every part is assumed to resemble the whole table. */
  public OutputEstimate storedRowsOf(Scan scan) {
    Table table = tables.get(scan.table());
    long rows =
        switch (scan.part()) {
          case TablePart.Whole _ -> table.statistics().rows();
          case TablePart.InLayout(String name) -> table.secondLayout(name).statistics().rows();
          case TablePart.Remainder(String name) -> table.secondLayout(name).remainderRows();
          case TablePart.OmittedKeys(String name) ->
              table.statistics().rows() - table.secondLayout(name).remainderRows();
        };
    return CardinalityEstimator.table(scan, table.statistics()).withRows((double) rows);
  }

  /** The cost of reading what a scan cannot skip. */
  public double readCostOf(Scan scan) {
    OutputEstimate stored = storedRowsOf(scan);
    return RoundEstimates.of(
        OperatorCosts.scan(stored)
            * (isExternal(scan)
                ? 1
                : ScanPruningEstimator.shareRead(scan, layoutOf(scan), stored)));
  }

  public int filesOf(Scan scan) {
    Table table = tables.get(scan.table());
    int files =
        switch (scan.part()) {
          case TablePart.Whole _, TablePart.OmittedKeys _ -> table.statistics().files();
          case TablePart.InLayout(String name) -> table.secondLayout(name).statistics().files();
          case TablePart.Remainder(String name) -> table.secondLayout(name).remainderFiles();
        };
    return (int) RoundEstimates.of(files);
  }

  /** The second layouts that the planner may read in place of a scan's own files. */
  List<SecondLayout> secondLayoutsOf(Scan scan) {
    Table table = tables.get(scan.table());
    boolean isEverywhere = table.layout().partitioning() instanceof TablePartitioning.Replicated;
    return secondLayouts && scan.part().equals(TablePart.WHOLE) && !isEverywhere
        ? table.secondLayouts().stream().filter(layout -> !layout.isJoin()).toList()
        : List.of();
  }

  /** The stored joins of a scan's table that are up to date, if the planner may read them. */
  List<NamedStoredJoin> storedJoinsOf(Scan scan) {
    return secondLayouts && contents
        ? NamedStoredJoin.allOf(tables.get(scan.table()))
            .filter(it -> it.isCurrent(tables))
            .toList()
        : List.of();
  }

  List<List<Integer>> uniqueKeysOf(Scan scan) {
    return contents ? tables.get(scan.table()).uniqueKeys() : List.of();
  }

  /** The layout of the files that a scan reads, in its columns and as far as it reads them. */
  public OfferedProperties offersOf(Scan scan) {
    Layout layout = layoutOf(scan);
    List<SortKey> order =
        layout.order().stream()
            .takeWhile(step -> scan.fields().contains(step.field()))
            .map(step -> new SortKey(scan.columnOf(step.field()).orElseThrow(), step.direction()))
            .toList();
    return switch (layout.partitioning()) {
      // A table that has never been written may have no bounds yet, which nothing can be routed by.
      case TablePartitioning.Partitioned spread
          when !spread.slices().isOpen() && scan.fields().containsAll(spread.keys()) -> {
        List<ColumnOrLiteral> keys =
            spread.keys().stream()
                .<ColumnOrLiteral>map(key -> scan.columnOf(key).orElseThrow())
                .toList();
        double bytes = RoundEstimates.of((double) tables.get(scan.table()).statistics().bytes());
        List<Scheme> schemes =
            isExternal(scan)
                ? IcebergBucketHash.withCoarserModuli(spread.slices())
                : List.of(spread.slices());
        // A coarser scheme ranks lower, so that it is the first to go where offers are many.
        List<OfferedPartitioning> offers =
            schemes.stream()
                .map(
                    scheme ->
                        new OfferedPartitioning(
                            scheme,
                            keys,
                            true,
                            bytes * scheme.partitions() / spread.slices().partitions()))
                .toList();
        yield new OfferedProperties(offers, List.of(order), false, false);
      }
      case TablePartitioning.Partitioned _ ->
          new OfferedProperties(List.of(), List.of(order), false, false);
      case TablePartitioning.Unpartitioned(int partitions) ->
          new OfferedProperties(List.of(), List.of(order), partitions == 1, false);
      case TablePartitioning.Replicated _ ->
          new OfferedProperties(List.of(), List.of(order), true, true);
    };
  }
}
