package io.stowage.optimizer.estimate;

import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A guess at one column's values.
 *
 * @param distinct how many values there are to draw from; the rows may be fewer
 * @param bytes the mean weight of a value, NULLs included
 * @param span the least and greatest value as numbers, if they are known and are numbers
 * @param heavy the share of the rows that each very frequent value has
 */
public record ColumnEstimate(
    double distinct,
    double nullShare,
    double bytes,
    Optional<Span> span,
    Map<Value, Double> heavy) {
  private static final int GUESSED_LENGTH = 16;

  /** A closed range on the number line. */
  public record Span(double min, double max) {}

  static ColumnEstimate of(FieldStatistics field, long tableRows) {
    double rows = Math.max(1, tableRows);
    Map<Value, Double> heavy = new LinkedHashMap<>();
    field.heavy().forEach(value -> heavy.put(value.value(), value.rows() / rows));
    Optional<Span> span =
        number(field.min()).flatMap(min -> number(field.max()).map(max -> new Span(min, max)));
    return new ColumnEstimate(
        Math.clamp((double) field.distinct(), 1, rows),
        field.nulls() / rows,
        field.bytes() / rows,
        span,
        heavy);
  }

  /** A column of which only the type and the number of values can be guessed. */
  public static ColumnEstimate guess(DataType type, double distinct) {
    boolean variable = type.equals(DataType.TEXT) || type.equals(DataType.BYTES);
    double values = type.equals(DataType.BOOLEAN) ? Math.min(2, distinct) : distinct;
    return new ColumnEstimate(
        Math.max(1, values),
        0,
        type.width() + (variable ? GUESSED_LENGTH : 0),
        Optional.empty(),
        Map.of());
  }

  static Optional<Double> number(Value value) {
    return switch (value) {
      case Value.Whole(long whole) -> Optional.of((double) whole);
      case Value.Real(double real) -> Optional.of(real).filter(Double::isFinite);
      case Value.Exact(BigDecimal exact) -> Optional.of(exact.doubleValue());
      case Value.Null _, Value.Text _ -> Optional.empty();
    };
  }

  /** The share of the rows that the most frequent value has, NULL included. */
  double topShare() {
    double top = Math.max(nullShare, 1 / distinct);
    for (double share : heavy.values()) {
      top = Math.max(top, share);
    }
    return top;
  }

  public ColumnEstimate withDistinct(double values) {
    return values >= distinct
        ? this
        : new ColumnEstimate(Math.max(1, values), nullShare, bytes, span, heavy);
  }

  /** The column once each of its values is in one row only. */
  ColumnEstimate withoutRepeats() {
    return new ColumnEstimate(distinct, 0, bytes, span, Map.of());
  }
}
