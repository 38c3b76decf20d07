package io.stowage.optimizer.estimate;

import io.stowage.model.expr.Expr;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.optimizer.fact.ColumnLiteralComparison;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Estimated statistics of one column.
 *
 * @param distinct the number of distinct values in its domain; the rows may be fewer
 * @param bytes the mean size of a value, NULLs included
 * @param span the least and greatest value, if they are known and numeric
 * @param heavy the share of the rows that each very frequent value has
 * @param source the relation that the values come from, if a join may have repeated them
 */
public record ColumnEstimate(
    double distinct,
    double nullShare,
    double bytes,
    Optional<MinMax> span,
    Map<Value, Double> heavy,
    Optional<SourceRelation> source) {
  private static final int GUESSED_LENGTH = 16;

  /** A closed range on the number line. */
  public record MinMax(double min, double max) {
    MinMax cutAt(double bound, boolean upper) {
      double at = Math.clamp(bound, min, max);
      return upper ? new MinMax(min, at) : new MinMax(at, max);
    }
  }

  /**
   * A relation before any join. Its columns cannot form more distinct combinations than it has
   * rows.
   */
  public record SourceRelation(int id, double rows) {}

  ColumnEstimate(
      double distinct,
      double nullShare,
      double bytes,
      Optional<MinMax> span,
      Map<Value, Double> heavy) {
    this(distinct, nullShare, bytes, span, heavy, Optional.empty());
  }

  static ColumnEstimate of(FieldStatistics field, long tableRows) {
    double rows = Math.max(1, tableRows);
    Map<Value, Double> heavy = new LinkedHashMap<>();
    field.heavy().forEach(value -> heavy.put(value.value(), value.rows() / rows));
    Optional<MinMax> span =
        number(field.min()).flatMap(min -> number(field.max()).map(max -> new MinMax(min, max)));
    return new ColumnEstimate(
        Math.clamp((double) field.distinct(), 1, rows),
        field.nulls() / rows,
        field.bytes() / rows,
        span,
        heavy);
  }

  /** A column of which only the type and the number of values can be guessed. */
  public static ColumnEstimate guess(DataType type, double distinct) {
    boolean variable = type.isByteString();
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
      case Value.Null _, Value.Text _, Value.Binary _ -> Optional.empty();
    };
  }

  /** The share of the rows that the most frequent value has, NULL included. */
  double topShare() {
    double top = Math.max(nullShare, 1 / distinct);
    for (double share : heavy.values()) {
      top = Math.max(top, share);
    }
    return RoundEstimates.of(top);
  }

  /**
   * The share of this column's range of values that lies within another's; all if either is
   * unknown.
   */
  public double shareWithinRangeOf(ColumnEstimate other) {
    if (span.isEmpty() || other.span.isEmpty() || span.get().min() == span.get().max()) {
      return 1;
    }
    MinMax own = span.get();
    MinMax common = own.cutAt(other.span.get().min(), false).cutAt(other.span.get().max(), true);
    return (common.max() - common.min()) / (own.max() - own.min());
  }

  public ColumnEstimate withDistinct(double values) {
    return values >= distinct
        ? this
        : new ColumnEstimate(Math.max(1, values), nullShare, bytes, span, heavy, source);
  }

  /** The column of a relation of which only so many rows find a partner in a join. */
  public ColumnEstimate ofMatchedRows(double rows) {
    return source.isPresent() && source.get().rows() > rows
        ? withDistinct(rows).from(Optional.of(new SourceRelation(source.get().id(), rows)))
        : withDistinct(rows);
  }

  ColumnEstimate rounded() {
    return new ColumnEstimate(
        RoundEstimates.of(distinct), nullShare, RoundEstimates.of(bytes), span, heavy, source);
  }

  ColumnEstimate from(Optional<SourceRelation> other) {
    return new ColumnEstimate(distinct, nullShare, bytes, span, heavy, other);
  }

  /** The column with its span cut to the bounds among these conditions on it. */
  ColumnEstimate within(List<Expr> conditions) {
    Optional<MinMax> cut = span;
    for (Expr condition : conditions) {
      Optional<ColumnLiteralComparison> bound =
          ColumnLiteralComparison.of(condition).filter(ColumnLiteralComparison::isBound);
      Optional<Double> at = bound.flatMap(comparison -> number(comparison.value()));
      if (at.isPresent()) {
        cut = cut.map(whole -> whole.cutAt(at.get(), bound.orElseThrow().isUpperBound()));
      }
    }
    return new ColumnEstimate(distinct, nullShare, bytes, cut, heavy, source);
  }

  /** The estimate after duplicates have been removed. */
  ColumnEstimate withoutRepeats() {
    return new ColumnEstimate(distinct, 0, bytes, span, Map.of(), source);
  }
}
