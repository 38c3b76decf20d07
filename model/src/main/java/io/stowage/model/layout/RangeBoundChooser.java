package io.stowage.model.layout;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Chooses a range bound that parts two neighbouring keys and tells little about them. A bound
 * outlives erased rows, and whoever may only insert can find it, so it should not be a key.
 */
public final class RangeBoundChooser {
  /** Numbers that share more leading digits than this are taken to have nothing between them. */
  private static final int MOST_DIGITS = 2 * DataType.MAX_PRECISION;

  private RangeBoundChooser() {}

  /** A bound that comes after {@code last}, and not after {@code first}, which follows that. */
  public static RoutingPoint between(Routing.Range range, RoutingPoint last, RoutingPoint first) {
    List<Value> bound = new ArrayList<>();
    for (int key = 0; key < first.values().size(); key++) {
      Value before = last.values().get(key);
      Value after = first.values().get(key);
      int order = Value.compare(before, after);
      if (order != 0) {
        DataType type = range.keyTypes().get(key);
        bound.add(
            (order < 0 ? inside(before, after, type) : inside(after, before, type)).orElse(after));
        break;
      }
      bound.add(after);
    }
    return new RoutingPoint(bound);
  }

  /** A short value of the type that lies strictly between the two. */
  private static Optional<Value> inside(Value low, Value high, DataType type) {
    return candidate(low, high, type)
        .filter(value -> Value.compare(low, value) < 0 && Value.compare(value, high) < 0);
  }

  private static Optional<Value> candidate(Value low, Value high, DataType type) {
    if (high instanceof Value.Null) {
      return Optional.empty();
    }
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT ->
          roundest(low, high).map(number -> new Value.Whole(number.longValueExact()));
      case DOUBLE -> roundest(low, high).map(number -> new Value.Real(number.doubleValue()));
      case REAL -> roundest(low, high).map(number -> new Value.Real(number.floatValue()));
      case DECIMAL ->
          low instanceof Value.Exact(BigDecimal a) && high instanceof Value.Exact(BigDecimal b)
              ? roundest(low, high)
                  .map(number -> number.setScale(Math.max(a.scale(), b.scale()), RoundingMode.DOWN))
                  .map(Value.Exact::new)
              : Optional.empty();
      case TEXT -> Optional.of(prefix((Value.Text) low, (Value.Text) high));
      case BYTEA, UUID -> {
        byte[] bytes = ((Value.Binary) high).bytes();
        byte[] prefix =
            Arrays.copyOf(bytes, Arrays.mismatch(((Value.Binary) low).bytes(), bytes) + 1);
        int length = type.kind() == DataType.Kind.UUID ? bytes.length : prefix.length;
        yield Optional.of(Value.Binary.of(Arrays.copyOf(prefix, length)));
      }
      // A bound stays where a day or a month of rows begins.
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> Optional.empty();
      case BOOLEAN, INTERVAL, ARRAY, JSON, JSONB, BYTES -> Optional.empty();
    };
  }

  private static Value prefix(Value.Text low, Value.Text high) {
    int[] characters = high.value().codePoints().toArray();
    int shared = Arrays.mismatch(low.value().codePoints().toArray(), characters);
    return new Value.Text(new String(characters, 0, shared + 1));
  }

  /** The number with the fewest digits that lies strictly between two finite ones. */
  private static Optional<BigDecimal> roundest(Value low, Value high) {
    return finite(low).flatMap(from -> finite(high).flatMap(to -> roundest(from, to)));
  }

  private static Optional<BigDecimal> roundest(BigDecimal low, BigDecimal high) {
    if (low.signum() < 0 && high.signum() > 0) {
      return Optional.of(BigDecimal.ZERO);
    }
    BigDecimal middle = low.add(high).divide(BigDecimal.TWO);
    int coarsest = middle.scale() - middle.precision();
    for (int scale = coarsest; scale <= coarsest + MOST_DIGITS; scale++) {
      BigDecimal rounded = middle.setScale(scale, RoundingMode.HALF_UP);
      if (low.compareTo(rounded) < 0 && rounded.compareTo(high) < 0) {
        return Optional.of(rounded);
      }
      if (scale >= Math.max(low.scale(), high.scale())) {
        break;
      }
    }
    return Optional.empty();
  }

  private static Optional<BigDecimal> finite(Value value) {
    return switch (value) {
      case Value.Whole(long whole) -> Optional.of(BigDecimal.valueOf(whole));
      case Value.Exact(BigDecimal exact) -> Optional.of(exact);
      case Value.Real(double real) when Double.isFinite(real) ->
          Optional.of(BigDecimal.valueOf(real));
      default -> Optional.empty();
    };
  }
}
