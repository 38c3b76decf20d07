package io.stowage.coordinator.statement;

import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.type.ArrayValues;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Chooses where to split a range partition that has no median, for example because it is empty. */
final class FallbackSplitPointChooser {
  private FallbackSplitPointChooser() {}

  /** A value of the first key next to one of the ends, and strictly between them. */
  static Optional<RoutingPoint> within(RoutingInterval interval, Routing.Range range) {
    DataType type = range.keyTypes().getFirst();
    Stream<Value> ends =
        Stream.concat(interval.from().stream(), interval.to().stream())
            .map(end -> end.values().getFirst());
    return Stream.concat(
            ends.flatMap(FallbackSplitPointChooser::neighbours), Stream.of(origin(type)))
        .filter(value -> fits(value, type))
        .map(RoutingPoint::of)
        .filter(point -> interval.from().stream().allMatch(from -> range.compare(from, point) < 0))
        .filter(point -> interval.to().stream().allMatch(to -> range.compare(point, to) < 0))
        .findFirst();
  }

  private static Stream<Value> neighbours(Value value) {
    return switch (value) {
      case Value.Whole(long whole) -> Stream.of(whole + 1, whole - 1).map(Value.Whole::new);
      case Value.Real(double real) -> Stream.of(real + 1, real - 1).map(Value.Real::new);
      case Value.Exact(BigDecimal exact) ->
          Stream.of(exact.add(exact.ulp()), exact.subtract(exact.ulp())).map(Value.Exact::new);
      case Value.Text(String text) -> Stream.of(new Value.Text(text + " "));
      case Value.Binary _, Value.Null _ -> Stream.empty();
    };
  }

  private static Value origin(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> new Value.Whole(0);
      case UUID, BYTEA -> new Value.Binary("80" + "00".repeat(DataType.UUID_BYTES - 1));
      case DOUBLE, REAL -> new Value.Real(0);
      case DECIMAL -> new Value.Exact(BigDecimal.ZERO);
      case TIME -> new Value.Whole(12 * Interval.MICROS_PER_HOUR);
      case INTERVAL -> Interval.ZERO.value();
      case ARRAY -> ArrayValues.of(List.of(Value.NULL));
      case TEXT, JSON, JSONB, BYTES -> new Value.Text(" ");
    };
  }

  private static boolean fits(Value value, DataType type) {
    if (value instanceof Value.Whole(long micros) && type.equals(DataType.TIME)) {
      return 0 <= micros && micros <= Interval.MICROS_PER_DAY;
    }
    if (value instanceof Value.Real(double real) && type.equals(DataType.REAL)) {
      return (float) real == real;
    }
    return type.kind() != DataType.Kind.BOOLEAN || value.equals(Value.TRUE);
  }
}
