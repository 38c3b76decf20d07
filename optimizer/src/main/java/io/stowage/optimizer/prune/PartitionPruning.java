package io.stowage.optimizer.prune;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Scan;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.optimizer.fact.ColumnLiteralComparison;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the intervals of a table's routing in which rows that pass a filter can be. */
public final class PartitionPruning {
  private static final int MOST_KEYS = 1024;

  private PartitionPruning() {}

  /** Whole files' intervals, ascending, and all of the space if nothing can be ruled out. */
  public static List<RoutingInterval> wanted(Scan scan, Layout layout) {
    if (!(layout.partitioning() instanceof TablePartitioning.Partitioned spread)
        || spread.scheme().isOpen()
        || scan.filter().equals(Literal.TRUE)) {
      return List.of(RoutingInterval.ALL);
    }
    Scheme cuts = spread.cuts();
    List<Optional<Column>> keys = spread.keys().stream().map(scan::columnOf).toList();
    return intervals(cuts, possible(scan.filter(), keys, cuts));
  }

  private static BitSet possible(Expr condition, List<Optional<Column>> keys, Scheme cuts) {
    BitSet possible = new BitSet();
    possible.set(0, cuts.partitions());
    List<Expr> conjuncts = condition.conjuncts();
    pinnedKeys(conjuncts, keys).ifPresent(points -> possible.and(holding(points, cuts)));
    for (Expr conjunct : conjuncts) {
      if (conjunct instanceof FunctionCall call && call.function() == ScalarFunction.OR) {
        BitSet either = new BitSet();
        call.arguments().forEach(branch -> either.or(possible(branch, keys, cuts)));
        possible.and(either);
      } else if (cuts.routing() instanceof Routing.Range range && keys.getFirst().isPresent()) {
        bounding(conjunct, keys.getFirst().get(), range.directions().getFirst(), cuts)
            .ifPresent(possible::and);
      }
    }
    return possible;
  }

  /**
   * Every combination of key values that the conjuncts allow, if they list the values of each key.
   */
  private static Optional<List<List<Value>>> pinnedKeys(
      List<Expr> conjuncts, List<Optional<Column>> keys) {
    List<List<Value>> combinations = List.of(List.of());
    for (Optional<Column> key : keys) {
      Optional<List<Value>> values =
          key.flatMap(
              column -> conjuncts.stream().flatMap(c -> listed(c, column).stream()).findFirst());
      if (values.isEmpty() || (long) combinations.size() * values.get().size() > MOST_KEYS) {
        return Optional.empty();
      }
      combinations =
          combinations.stream()
              .flatMap(
                  start ->
                      values.get().stream()
                          .map(value -> Stream.concat(start.stream(), Stream.of(value)).toList()))
              .toList();
    }
    return Optional.of(combinations);
  }

  private static Optional<List<Value>> listed(Expr conjunct, Column column) {
    if (conjunct instanceof FunctionCall call
        && call.function() == ScalarFunction.IN
        && call.argument(0).equals(column)) {
      return Optional.of(
          call.arguments().stream().skip(1).map(item -> ((Literal) item).value()).toList());
    }
    return comparison(conjunct, column)
        .filter(test -> !test.isBound())
        .map(test -> List.of(test.value()));
  }

  private static Optional<ColumnLiteralComparison> comparison(Expr conjunct, Column column) {
    return ColumnLiteralComparison.of(conjunct)
        .filter(
            test ->
                test.column().equals(column)
                    && test.literal().type().keyType().equals(column.type().keyType()));
  }

  private static BitSet holding(List<List<Value>> keys, Scheme cuts) {
    BitSet partitions = new BitSet();
    keys.forEach(key -> partitions.set(cuts.partitionOf(cuts.routing().pointOf(key))));
    return partitions;
  }

  /** The partitions that a test of the first range key allows. */
  private static Optional<BitSet> bounding(
      Expr conjunct, Column key, SortDirection direction, Scheme cuts) {
    Optional<ColumnLiteralComparison> bound =
        comparison(conjunct, key).filter(ColumnLiteralComparison::isBound);
    if (bound.isPresent()) {
      Value value = bound.get().value();
      BitSet partitions = new BitSet();
      if (bound.get().isUpperBound() == direction.descending()) {
        partitions.set(cuts.partitionOf(RoutingPoint.of(value)), cuts.partitions());
      } else {
        partitions.set(0, last(value, bound.get().includesValue(), direction, cuts) + 1);
      }
      return Optional.of(partitions);
    }
    return listed(conjunct, key)
        .map(
            values -> {
              BitSet partitions = new BitSet();
              values.forEach(
                  value ->
                      partitions.set(
                          cuts.partitionOf(RoutingPoint.of(value)),
                          last(value, true, direction, cuts) + 1));
              return partitions;
            });
  }

  /** The last partition with a first key before the value, or at it if that is included. */
  private static int last(Value value, boolean included, SortDirection direction, Scheme cuts) {
    int partition = 0;
    for (RoutingPoint bound : cuts.bounds()) {
      int order = direction.compare(bound.values().getFirst(), value);
      if (order < 0 || (order == 0 && included)) {
        partition++;
      }
    }
    return partition;
  }

  private static List<RoutingInterval> intervals(Scheme cuts, BitSet partitions) {
    List<RoutingInterval> intervals = new ArrayList<>();
    for (int from = partitions.nextSetBit(0);
        from >= 0;
        from = partitions.nextSetBit(partitions.nextClearBit(from))) {
      intervals.add(
          new RoutingInterval(
              cuts.interval(from).from(), cuts.interval(partitions.nextClearBit(from) - 1).to()));
    }
    return intervals;
  }
}
