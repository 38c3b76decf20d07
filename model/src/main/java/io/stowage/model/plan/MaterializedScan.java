package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads the materialized output of a shared subplan or of an earlier stage. If its plan node claims
 * an order, it merges the task outputs that it reads.
 *
 * @param positions for each of {@code columns}, its position among the materialized plan's columns;
 *     no repeats
 */
public record MaterializedScan(int outputId, List<Column> columns, List<Integer> positions)
    implements LogicalOperator, PhysicalOperator {
  public MaterializedScan {
    columns = List.copyOf(columns);
    positions = List.copyOf(positions);
  }

  /** Reads every column under the id that it has in the materialized plan. */
  public static MaterializedScan whole(int held, List<Column> columns) {
    return new MaterializedScan(held, columns, IntStream.range(0, columns.size()).boxed().toList());
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return columns;
  }
}
