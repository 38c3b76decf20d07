package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/**
 * All rows of all inputs. What it claims decides how it runs: if it is scattered, each task reads
 * one input; otherwise each task reads its share of every input, and merges them if it claims an
 * order.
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
