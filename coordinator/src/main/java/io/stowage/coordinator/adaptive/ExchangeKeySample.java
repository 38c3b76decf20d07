package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.RangeBoundChooser;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.stage.PlannedExchange;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The exchange keys that a stage's tasks sampled from their output, each weighted by the rows that
 * it stands for.
 */
record ExchangeKeySample(List<Column> keys, List<WeightedRow> rows, long total) {
  private static final int ROWS = 1024;
  private static final int ROWS_PER_PARTITION = 32;
  private static final int FEWEST_PER_TASK = 4;

  /** Each range is a task that reads from every sender, so more ranges than this would not help. */
  private static final int MOST_RANGES = 10_000;

  /** The most values in one sample, over all keys of all rows. */
  private static final int MOST_VALUES = 1 << 18;

  record WeightedRow(List<Value> values, double weight) {}

  /** What to sample of rows that this exchange will route. */
  static Optional<Stage.Sampling> wantedBy(PlannedExchange exchange, int tasks) {
    ExchangeKind.Repartition movement = exchange.movement();
    List<Column> keys = columnsOf(movement);
    int rows =
        Math.max(
            ROWS,
            movement.scheme().isOpen() ? ROWS_PER_PARTITION * movement.scheme().partitions() : 0);
    rows = Math.min(rows, MOST_VALUES / Math.max(1, keys.size()));
    return keys.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Stage.Sampling(
                keys, Math.max(FEWEST_PER_TASK, rows / Math.max(1, tasks)), Optional.of(exchange)));
  }

  /** The sample that a stage took, if it has all these keys. */
  static Optional<ExchangeKeySample> of(StageExecution stage, List<Column> keys) {
    List<Column> sampled = stage.sampling().map(Stage.Sampling::keys).orElse(List.of());
    if (!sampled.containsAll(keys)) {
      return Optional.empty();
    }
    List<WeightedRow> rows = new ArrayList<>();
    for (TaskReport report : stage.reports()) {
      report
          .sample()
          .forEach(
              values ->
                  rows.add(
                      new WeightedRow(
                          values, (double) report.output().rows() / report.sample().size())));
    }
    return Optional.of(new ExchangeKeySample(sampled, rows, stage.output().rows()));
  }

  static List<Column> columnsOf(ExchangeKind.Repartition movement) {
    return movement.keys().stream().flatMap(Expr::columns).distinct().toList();
  }

  /**
   * Chooses the bounds of an open range scheme at the sample's quantiles. Equal keys never straddle
   * a bound, so there may be fewer partitions than were asked for.
   */
  Scheme chooseBounds(ExchangeKind.Repartition open) {
    var routing = (Routing.Range) open.scheme().routing();
    NavigableMap<RoutingPoint, Double> weights = new TreeMap<>(routing::compare);
    rows.forEach(
        row ->
            weights.merge(routing.pointOf(valuesOf(open.keys(), row)), row.weight(), Double::sum));
    int partitions = Math.min(open.scheme().partitions(), MOST_RANGES);
    List<RoutingPoint> bounds = new ArrayList<>();
    double before = 0;
    for (Map.Entry<RoutingPoint, Double> key : weights.entrySet()) {
      if (before > 0
          && bounds.size() + 1 < partitions
          && before + key.getValue() / 2 >= (bounds.size() + 1.0) * total / partitions) {
        bounds.add(
            RangeBoundChooser.between(
                routing, weights.headMap(key.getKey()).lastKey(), key.getKey()));
      }
      before += key.getValue();
    }
    return Scheme.of(routing, bounds).in(open.scheme().group());
  }

  /** The hashes of the values of these keys that each have at least so many rows. */
  List<Long> hashesWithAtLeast(List<Column> columns, double rowCount) {
    Map<Long, Double> weights = new TreeMap<>();
    Map<Long, Integer> sightings = new HashMap<>();
    for (WeightedRow row : rows) {
      long hash = KeyHash.of(valuesOf(columns, row));
      weights.merge(hash, row.weight(), Double::sum);
      sightings.merge(hash, 1, Integer::sum);
    }
    // A key that was drawn once or twice may be rare, however many rows its draws stand for.
    return weights.entrySet().stream()
        .filter(key -> key.getValue() >= rowCount && sightings.getOrDefault(key.getKey(), 0) > 2)
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<Value> valuesOf(List<? extends ColumnOrLiteral> operands, WeightedRow row) {
    return operands.stream()
        .map(
            operand ->
                switch (operand) {
                  case Column column -> row.values().get(keys.indexOf(column));
                  case Literal literal -> literal.value();
                })
        .toList();
  }
}
