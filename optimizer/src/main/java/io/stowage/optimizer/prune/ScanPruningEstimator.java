package io.stowage.optimizer.prune;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.TablePart;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.estimate.SelectivityEstimator;
import io.stowage.optimizer.fact.ColumnLiteralComparison;
import java.util.List;
import java.util.Optional;

/**
 * Estimates the share of its files' rows that a scan has to read. It skips whole files by partition
 * pruning, and row groups by their minimum and maximum.
 *
 * <p>Row groups can be skipped by the first sort key. A table's own files are also assumed to be in
 * the order of their dates and timestamps, because rows usually arrive in that order. A second
 * layout that is sorted by another key loses this, and reads all dates to find one month.
 */
public final class ScanPruningEstimator {
  /** Row groups are large, so even the narrowest range reads about this share of a file. */
  private static final double LEAST_SHARE_OF_FILE = 0.02;

  private ScanPruningEstimator() {}

  /**
   * The share that is read, above zero.
   *
   * @param layout of the files that the scan reads
   * @param stored all rows of those files
   */
  public static double shareRead(Scan scan, Layout layout, OutputEstimate stored) {
    if (scan.filter().equals(Literal.TRUE)) {
      return 1;
    }
    List<Expr> skipping =
        scan.filter().conjuncts().stream()
            .filter(
                conjunct ->
                    ColumnLiteralComparison.of(conjunct)
                        .filter(test -> isClustered(test.column(), scan, layout))
                        .isPresent())
            .toList();
    double ofRowGroups = SelectivityEstimator.of(Expr.and(skipping), stored::column);
    return shareOfFiles(scan, layout) * Math.max(LEAST_SHARE_OF_FILE, ofRowGroups);
  }

  private static boolean isClustered(Column column, Scan scan, Layout layout) {
    boolean isFirstSortKey =
        !layout.order().isEmpty()
            && scan.columnOf(layout.order().getFirst().field()).equals(Optional.of(column));
    boolean isTime = column.type().isDateOrTime();
    boolean isOwnFiles =
        !(scan.part() instanceof TablePart.InLayout) && !SecondLayout.isStoredName(scan.table());
    return isFirstSortKey || (isTime && isOwnFiles);
  }

  private static double shareOfFiles(Scan scan, Layout layout) {
    List<RoutingInterval> wanted = PartitionPruning.wanted(scan, layout);
    if (wanted.contains(RoutingInterval.ALL)
        || !(layout.partitioning() instanceof TablePartitioning.Partitioned partitioned)) {
      return 1;
    }
    Scheme slices = partitioned.slices();
    long read = wanted.stream().flatMapToInt(slices::partitionsOf).distinct().count();
    return (double) Math.max(1, read) / slices.partitions();
  }
}
