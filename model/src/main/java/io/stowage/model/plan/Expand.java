package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import java.util.List;
import java.util.stream.Stream;

/**
 * Repeats each row once per variant. It keeps the order of its input if that is claimed. Grouping
 * sets are implemented with it.
 *
 * @param kept input columns that every variant passes on
 * @param varied new columns
 * @param variants for each variant, a value for each of {@code varied}
 */
public record Expand(List<Column> kept, List<Column> varied, List<List<ColumnOrLiteral>> variants)
    implements LogicalOperator, PhysicalOperator {
  public Expand {
    kept = List.copyOf(kept);
    varied = List.copyOf(varied);
    variants = List.copyOf(variants);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return Stream.concat(kept.stream(), varied.stream()).toList();
  }
}
