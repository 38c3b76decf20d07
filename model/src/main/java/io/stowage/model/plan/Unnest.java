package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Repeats each row once for each element of its arrays, and keeps the order of the rows. Several
 * arrays advance together, and the shorter ones give NULLs.
 *
 * @param kept input columns that are passed on
 * @param sources the arrays. A BIGINT stands for so many numbers from 0.
 * @param elements a new column for each source
 * @param ordinal a new column that numbers a row's elements from 1
 * @param keepsEmpty whether a row without elements comes out once, with NULL in the new columns
 */
public record Unnest(
    List<Column> kept,
    List<Column> sources,
    List<Column> elements,
    Optional<Column> ordinal,
    boolean keepsEmpty)
    implements LogicalOperator, PhysicalOperator {
  public Unnest {
    kept = List.copyOf(kept);
    sources = List.copyOf(sources);
    elements = List.copyOf(elements);
  }

  public Unnest keeping(List<Column> columns) {
    return new Unnest(columns, sources, elements, ordinal, keepsEmpty);
  }

  /** The new columns. */
  public List<Column> defined() {
    return Stream.concat(elements.stream(), ordinal.stream()).toList();
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return Stream.concat(kept.stream(), defined().stream()).toList();
  }
}
