package io.stowage.coordinator.layouts;

import io.stowage.coordinator.workload.SecondLayoutCostBenefit;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.Value;
import io.stowage.optimizer.advice.LayoutProposal;
import java.math.BigDecimal;
import java.util.Collection;

/** Estimates what a second layout costs to build and to store, from its table's statistics. */
public final class SecondLayoutSizeEstimator {
  /**
   * What any job costs apart from its rows, expressed in bytes. It keeps the system from building
   * layouts whose savings nobody would notice.
   */
  public static final long JOB_OVERHEAD_BYTES = 4 << 20;

  private SecondLayoutSizeEstimator() {}

  /** The network bytes of building these fields, in the measure of {@code shuffled_bytes}. */
  public static long buildCost(Table table, Collection<Integer> fields) {
    return buildCost(table, fields, table.statistics().rows());
  }

  /** Likewise for only this many of the table's rows, as in a refresh. */
  static long buildCost(Table table, Collection<Integer> fields, long rows) {
    TableStatistics all = table.statistics();
    double fieldBytes = fields.stream().mapToDouble(field -> all.fields().get(field).bytes()).sum();
    double rowBytes = DataSize.ROW_BYTES + fieldBytes / Math.max(1, all.rows());
    return JOB_OVERHEAD_BYTES
        + Math.round(SecondLayoutCostBenefit.TRANSFERS_PER_BUILD * rowBytes * rows);
  }

  /**
   * The bytes of one copy on disk. The table's own size says little about this: a field that is
   * nearly free where it is sorted needs all its bits once the rows are in another order.
   */
  public static long storedBytes(Table table, LayoutProposal layout) {
    long rows = table.statistics().rows();
    double bytes = 0;
    for (int field : layout.fields()) {
      FieldStatistics statistics = table.statistics().fields().get(field);
      double plain = (double) statistics.bytes();
      double dictionary = plain * statistics.distinct() / Math.max(1, rows);
      boolean leadsOrder = !layout.order().isEmpty() && layout.order().getFirst().field() == field;
      double codeBits = leadsOrder ? 1 : log2((double) statistics.distinct());
      double smallest = Math.min(plain, dictionary + rows * codeBits / Byte.SIZE);
      bytes += Math.min(smallest, rows * packedBits(statistics) / Byte.SIZE);
    }
    return Math.round(bytes);
  }

  /** The bits for one value as an offset from the smallest, if the field holds exact numbers. */
  private static double packedBits(FieldStatistics field) {
    if (field.min() instanceof Value.Whole(long min)
        && field.max() instanceof Value.Whole(long max)) {
      return log2((double) max - min);
    }
    if (field.min() instanceof Value.Exact(BigDecimal min)
        && field.max() instanceof Value.Exact(BigDecimal max)) {
      return log2(max.subtract(min).unscaledValue().doubleValue());
    }
    return Double.MAX_VALUE;
  }

  private static double log2(double values) {
    return Math.ceil(Math.log(values + 1) / Math.log(2));
  }
}
