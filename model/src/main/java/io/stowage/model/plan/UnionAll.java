package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/**
 * Returns all rows of all inputs. The claimed distribution decides how it runs. If that is
 * scattered, each task reads one input. Otherwise each task reads its partition of every input, and
 * merges them if an order is claimed.
 *
 * @param sources for each input, the column that gives each of {@code columns}, of the same type
 */
public record UnionAll(List<Column> columns, List<List<Column>> sources)
    implements LogicalOperator, PhysicalOperator {
  public UnionAll {
    columns = List.copyOf(columns);
    sources = List.copyOf(sources);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return columns;
  }
}
