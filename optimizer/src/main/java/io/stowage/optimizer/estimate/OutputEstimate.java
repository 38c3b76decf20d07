package io.stowage.optimizer.estimate;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataSize;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleConsumer;
import java.util.function.Function;

/** The estimated output of an operator: its rows, bytes and column statistics. */
public final class OutputEstimate {
  /** Keeps products of many sizes finite. */
  private static final double MOST_ROWS = 1e30;

  private final double rows;
  private final Map<Column, ColumnEstimate> columns;
  private final double bytes;

  private OutputEstimate(double rows, Map<Column, ColumnEstimate> columns) {
    this.rows = Math.clamp(rows, 1, MOST_ROWS);
    this.columns = columns;
    double width = DataSize.ROW_BYTES;
    for (ColumnEstimate column : columns.values()) {
      width += column.bytes();
    }
    this.bytes = this.rows * width;
  }

  public static OutputEstimate of(
      double rows, List<Column> columns, Function<Column, ColumnEstimate> guess) {
    RowSizeAndCancellationGuard.checkCancelled();
    Map<Column, ColumnEstimate> estimates = new LinkedHashMap<>();
    columns.forEach(column -> estimates.put(column, guess.apply(column)));
    return new OutputEstimate(rows, estimates);
  }

  /** At least one, so that no plan looks free. */
  public double rows() {
    return rows;
  }

  public double bytes() {
    return bytes;
  }

  public DataSize measure() {
    return new DataSize(Math.round(rows), Math.round(bytes));
  }

  public boolean has(Column column) {
    return columns.containsKey(column);
  }

  /** A column that has been projected away is assumed to be unique. */
  public ColumnEstimate column(Column column) {
    ColumnEstimate known = columns.get(column);
    return known != null ? known : ColumnEstimate.guess(column.type(), rows);
  }

  /** How many combinations of these keys there are. */
  public double groups(Collection<? extends ColumnOrLiteral> keys) {
    List<Double> counts = new ArrayList<>();
    Map<ColumnEstimate.SourceRelation, List<Double>> bySource = new HashMap<>();
    keys.stream()
        .flatMap(Expr::columns)
        .map(this::column)
        .forEach(
            key ->
                key.source()
                    .map(source -> bySource.computeIfAbsent(source, _ -> new ArrayList<>()))
                    .orElse(counts)
                    .add(key.distinct()));
    bySource.forEach((source, own) -> counts.add(Math.min(source.rows(), combinations(own))));
    // Rows are seldom grouped by several keys that tell them all apart.
    double widest =
        keys.stream()
            .flatMap(Expr::columns)
            .mapToDouble(key -> column(key).distinct())
            .max()
            .orElse(1);
    return Math.min(combinations(counts), Math.clamp(widest, rows / 2, rows));
  }

  /** Keys tend to be correlated, so those with fewer values count less. */
  private static double combinations(List<Double> counts) {
    counts.sort(Comparator.reverseOrder());
    double product = 1;
    for (int i = 0; i < counts.size(); i++) {
      product *= Math.pow(counts.get(i), i < 2 ? 1 : 0.5);
    }
    return product;
  }

  /** This estimate, with its row count recorded as the source relation of all its columns. */
  public OutputEstimate asSource() {
    Optional<ColumnEstimate.SourceRelation> source =
        columns.keySet().stream()
            .findFirst()
            .map(first -> new ColumnEstimate.SourceRelation(first.id(), rows));
    return of(rows, List.copyOf(columns.keySet()), key -> column(key).from(source));
  }

  /** The share of the rows that the most frequent combination of these keys has. */
  public double topShare(Collection<? extends ColumnOrLiteral> keys) {
    double share = 1;
    for (ColumnOrLiteral key : keys) {
      if (key instanceof Column column) {
        share *= column(column).topShare();
      }
    }
    return Math.max(share, 1 / rows);
  }

  /** See {@link RoundEstimates}. */
  public OutputEstimate rounded() {
    Map<Column, ColumnEstimate> rounded = new LinkedHashMap<>(columns);
    rounded.replaceAll((_, column) -> column.rounded());
    return new OutputEstimate(RoundEstimates.of(rows), rounded);
  }

  /** Hands over every figure that a cost can depend on. */
  public void forEachFigure(DoubleConsumer consumer) {
    consumer.accept(rows);
    for (ColumnEstimate column : columns.values()) {
      consumer.accept(column.distinct());
      consumer.accept(column.bytes());
      consumer.accept(column.topShare());
      consumer.accept(column.source().map(ColumnEstimate.SourceRelation::rows).orElse(0.0));
    }
  }

  public OutputEstimate withRows(double count) {
    return new OutputEstimate(count, columns);
  }

  /** This estimate, corrected by a measured size. */
  public OutputEstimate measured(DataSize measure) {
    double guessed = bytes / rows - DataSize.ROW_BYTES;
    double actual = (double) measure.bytes() / Math.max(1, measure.rows()) - DataSize.ROW_BYTES;
    double scale = guessed > 0 ? Math.max(0, actual) / guessed : 1;
    return of(
        (double) measure.rows(),
        List.copyOf(columns.keySet()),
        key -> {
          ColumnEstimate old = column(key);
          // A column that was cut down to the guessed rows grows with them.
          double distinct = old.distinct() >= rows ? Math.max(1, measure.rows()) : old.distinct();
          return new ColumnEstimate(
              distinct,
              old.nullShare(),
              old.bytes() * scale,
              old.span(),
              old.heavy(),
              old.source());
        });
  }
}
