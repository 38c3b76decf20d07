package io.stowage.coordinator.systemtables;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Values;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Turns a scan of a system table into the rows that its query can need. It applies the filter as
 * far as the coordinator can work it out, and under a limit keeps only the rows that may be first.
 */
final class SystemTableRowCollector {
  /** The rows travel to a worker inside the plan, in one message. */
  private static final long MOST_BYTES = 32 << 20;

  private static final long MOST_BYTES_OF_STATEMENT =
      Math.max(2 * MOST_BYTES, Runtime.getRuntime().maxMemory() / 12);
  private static final int ROWS_BETWEEN_SORTS = 1000;

  private final Scan scan;
  private final RowBatchFilter filter;
  private final Limit limit;
  private final boolean inOrder;
  private final SystemTableReadLimiter.Reader reader;

  /** What the statement's other scans hold. */
  private final long earlierBytes;

  private List<List<Value>> rows = new ArrayList<>();
  private long bytes;

  /** {@code inOrder} says that rows come in the order of the limit. */
  SystemTableRowCollector(
      SystemTablePushdown pushdown, boolean inOrder, SystemTableReadLimiter.Reader reader) {
    this.reader = reader;
    this.earlierBytes = reader.heldBytes();
    this.scan = pushdown.scan();
    this.filter = new RowBatchFilter(scan);
    this.limit = pushdown.limit();
    this.inOrder = inOrder;
  }

  LogicalPlan collect(Stream<List<Value>> candidates) {
    var _ = filter.apply(candidates).anyMatch(this::addAndIsEnough);
    LogicalPlan values = LogicalPlan.of(new Values(scan.columns(), rows));
    return filter.isUndecided() ? LogicalPlan.of(new Filter(scan.filter()), values) : values;
  }

  private boolean addAndIsEnough(List<Value> row) {
    RowSizeAndCancellationGuard.checkCancelled();
    rows.add(row);
    bytes += weight(row);
    if (!filter.isUndecided() && (rows.size() - ROWS_BETWEEN_SORTS) / 2 >= limit.end()) {
      rows =
          new ArrayList<>(
              ConstantQueryEvaluator.sorted(limit.order(), scan.columns(), rows)
                  .limit(limit.end())
                  .toList());
      bytes = rows.stream().mapToLong(SystemTableRowCollector::weight).sum();
    }
    if (bytes > MOST_BYTES || earlierBytes + bytes > MOST_BYTES_OF_STATEMENT) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the query reads more than %d MB of %s; ask for fewer rows or columns"
              .formatted(MOST_BYTES >> 20, scan.table()));
    }
    reader.hold(earlierBytes + bytes);
    return inOrder && !filter.isUndecided() && rows.size() >= limit.end();
  }

  private static long weight(List<Value> row) {
    return Long.BYTES
        + row.stream()
            .mapToLong(
                value ->
                    Long.BYTES + (value instanceof Value.Text(String text) ? text.length() : 0))
            .sum();
  }
}
