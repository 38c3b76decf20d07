package io.stowage.optimizer.check;

import static io.stowage.model.expr.ScalarFunction.AND;
import static io.stowage.model.expr.ScalarFunction.GREATER_OR_EQUAL;
import static io.stowage.model.expr.ScalarFunction.IN;
import static io.stowage.model.expr.ScalarFunction.LESS;
import static io.stowage.model.expr.ScalarFunction.LESS_OR_EQUAL;
import static io.stowage.model.expr.ScalarFunction.OR;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks the intervals that a scan reads. It turns the filter into boxes, each a range of values
 * for every key, that together hold all passing rows, and then finds each box inside the intervals.
 */
final class PartitionPruningVerifier {
  /** Past this many combinations a conjunct is ignored, which can only reject more plans. */
  private static final long MAX_BOXES = 1 << 20;

  private final Routing routing;
  private final List<Column> keys;
  private final List<ValueRange> everything;

  PartitionPruningVerifier(Routing routing, List<Column> keys) {
    this.routing = routing;
    this.keys = keys;
    this.everything = Collections.nCopies(keys.size(), ValueRange.ANY);
  }

  boolean covers(List<RoutingInterval> wanted, Expr filter, VerifiedFacts facts) {
    if (wanted.contains(RoutingInterval.ALL)) {
      return true;
    }
    List<ValueRange> constants =
        keys.stream()
            .map(
                key ->
                    facts
                        .constantOf(key)
                        .map(c -> ValueRange.only(c.value(), key.type()))
                        .orElse(ValueRange.ANY))
            .toList();
    List<RoutingInterval> joined = joined(wanted);
    return both(List.of(constants), boxes(filter)).stream()
        .allMatch(
            box ->
                switch (routing) {
                  case Routing.Range(_, List<SortDirection> directions) ->
                      joined.stream().anyMatch(interval -> holds(interval, box, directions));
                  case Routing.Hash _ ->
                      joined.contains(RoutingInterval.ALL)
                          || holdEveryPoint(joined, box, List.of());
                });
  }

  private static List<RoutingInterval> joined(List<RoutingInterval> intervals) {
    List<RoutingInterval> joined = new ArrayList<>();
    for (RoutingInterval next : intervals) {
      boolean adjoins =
          !joined.isEmpty() && next.from().isPresent() && joined.getLast().to().equals(next.from());
      joined.add(adjoins ? new RoutingInterval(joined.removeLast().from(), next.to()) : next);
    }
    return joined;
  }

  private boolean holdEveryPoint(
      List<RoutingInterval> intervals, List<ValueRange> box, List<Value> chosen) {
    if (chosen.size() == box.size()) {
      long hash = routing.pointOf(chosen).hash();
      return intervals.stream()
          .anyMatch(
              interval ->
                  (interval.from().isEmpty() || interval.from().get().hash() <= hash)
                      && (interval.to().isEmpty() || hash < interval.to().get().hash()));
    }
    return box.get(chosen.size())
        .listed()
        .filter(
            values ->
                values.stream()
                    .allMatch(
                        value ->
                            holdEveryPoint(
                                intervals,
                                box,
                                Stream.concat(chosen.stream(), Stream.of(value)).toList())))
        .isPresent();
  }

  private static boolean holds(
      RoutingInterval interval, List<ValueRange> box, List<SortDirection> directions) {
    return interval.from().map(from -> compareCorner(box, true, directions, from) >= 0).orElse(true)
        && interval.to().map(to -> compareCorner(box, false, directions, to) < 0).orElse(true);
  }

  /** Where the first or last point of a box lies against a bound; zero if it starts like it. */
  private static int compareCorner(
      List<ValueRange> box, boolean first, List<SortDirection> directions, RoutingPoint bound) {
    int order = 0;
    for (int i = 0; order == 0 && i < bound.values().size(); i++) {
      order = box.get(i).compareExtreme(first, directions.get(i), bound.values().get(i));
    }
    return order;
  }

  private List<List<ValueRange>> boxes(Expr condition) {
    return switch (condition) {
      case Literal literal -> literal.equals(Literal.TRUE) ? List.of(everything) : List.of();
      case Column column ->
          restricting(column, List.of(ValueRange.only(Value.TRUE, DataType.BOOLEAN)));
      case FunctionCall call when call.function() == AND ->
          call.arguments().stream()
              .map(this::boxes)
              .reduce(List.of(everything), PartitionPruningVerifier::both);
      case FunctionCall call when call.function() == OR -> {
        List<List<ValueRange>> boxes =
            call.arguments().stream().flatMap(part -> boxes(part).stream()).toList();
        yield boxes.contains(everything) ? List.of(everything) : boxes;
      }
      case FunctionCall call when call.argument(0) instanceof Column column ->
          restricting(column, passing(call, column.type(), false));
      case FunctionCall call
          when call.arguments().getLast() instanceof Column column && call.function() != IN ->
          restricting(column, passing(call, column.type(), true));
      case FunctionCall _ -> List.of(everything);
    };
  }

  /** The values of a test's first argument, or if {@code mirrored} its last, that can pass it. */
  private static List<ValueRange> passing(FunctionCall test, DataType type, boolean mirrored) {
    List<Expr> arguments = mirrored ? test.arguments().reversed() : test.arguments();
    List<Value> values = new ArrayList<>();
    for (Expr argument : arguments.subList(1, arguments.size())) {
      if (!(argument instanceof Literal literal)) {
        return List.of(ValueRange.ANY);
      }
      values.add(literal.value());
    }
    Stream<Value> present = values.stream().filter(value -> !value.equals(Value.NULL));
    boolean below = mirrored != (test.function() == LESS || test.function() == LESS_OR_EQUAL);
    boolean inclusive = test.function() == LESS_OR_EQUAL || test.function() == GREATER_OR_EQUAL;
    return switch (test.function()) {
      case IS_NULL -> List.of(ValueRange.NULL);
      case IS_NOT_NULL -> List.of(ValueRange.NOT_NULL);
      case NOT -> List.of(ValueRange.only(Value.FALSE, type));
      case NOT_DISTINCT -> List.of(ValueRange.only(values.getFirst(), type));
      case EQUAL, IN -> present.map(value -> ValueRange.only(value, type)).toList();
      case NOT_EQUAL ->
          present
              .flatMap(
                  value ->
                      Stream.of(
                          ValueRange.upTo(value, false, type), ValueRange.from(value, false, type)))
              .toList();
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          present
              .map(
                  value ->
                      below
                          ? ValueRange.upTo(value, inclusive, type)
                          : ValueRange.from(value, inclusive, type))
              .toList();
      default -> List.of(ValueRange.ANY);
    };
  }

  private List<List<ValueRange>> restricting(Column column, List<ValueRange> ranges) {
    if (!keys.contains(column)) {
      return ranges.stream().allMatch(ValueRange::isEmpty) ? List.of() : List.of(everything);
    }
    return ranges.stream()
        .map(
            range -> keys.stream().map(key -> key.equals(column) ? range : ValueRange.ANY).toList())
        .toList();
  }

  private static List<List<ValueRange>> both(
      List<List<ValueRange>> these, List<List<ValueRange>> those) {
    if (these.size() > 1 && (long) these.size() * those.size() > MAX_BOXES) {
      return these;
    }
    return these.stream()
        .flatMap(
            a ->
                those.stream()
                    .map(
                        b ->
                            IntStream.range(0, a.size())
                                .mapToObj(i -> a.get(i).and(b.get(i)))
                                .toList()))
        .filter(box -> box.stream().noneMatch(ValueRange::isEmpty))
        .toList();
  }
}
