package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads the output of a shared subplan or of an earlier stage. It merges a task's pieces if it
 * claims an order.
 *
 * @param positions for each of {@code columns}, its position among the held plan's; no repeats
 */
public record HeldScan(int held, List<Column> columns, List<Integer> positions)
    implements LogicalOperator, PhysicalOperator {
  public HeldScan {
    columns = List.copyOf(columns);
    positions = List.copyOf(positions);
  }

  /** Reads every column under the id that it has in the held plan. */
  public static HeldScan whole(int held, List<Column> columns) {
    return new HeldScan(held, columns, IntStream.range(0, columns.size()).boxed().toList());
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return columns;
  }
}
