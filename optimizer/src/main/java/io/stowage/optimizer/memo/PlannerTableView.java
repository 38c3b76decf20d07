package io.stowage.optimizer.memo;

import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableStatistics;
import io.stowage.optimizer.property.OfferedPartitioning;
import io.stowage.optimizer.property.OfferedProperties;
import java.util.List;

/**
 * The view of stored tables that a planner is given.
 *
 * @param layouts whether it knows how they are partitioned and sorted
 * @param contents whether it may rely on their unique keys, which any write can break
 */
public record PlannerTableView(TableLookup tables, boolean layouts, boolean contents) {
  private static final Layout UNKNOWN =
      new Layout(new TablePartitioning.Unpartitioned(Integer.MAX_VALUE), List.of());

  public Layout layoutOf(Scan scan) {
    return layouts ? tables.get(scan.table()).layout() : UNKNOWN;
  }

  public TableStatistics statisticsOf(Scan scan) {
    return tables.get(scan.table()).statistics();
  }

  List<List<Integer>> uniqueKeysOf(Scan scan) {
    return contents ? tables.get(scan.table()).uniqueKeys() : List.of();
  }

  /** The table's layout in the scan's columns, as far as the scan reads them. */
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
        OfferedPartitioning offer =
            new OfferedPartitioning(
                spread.slices(), keys, true, (double) statisticsOf(scan).bytes());
        yield new OfferedProperties(List.of(offer), List.of(order), false, false);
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
