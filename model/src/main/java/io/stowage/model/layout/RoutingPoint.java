package io.stowage.model.layout;

import io.stowage.model.type.Value;
import java.util.List;

/**
 * A position in the space that a {@link Routing} maps rows to: one signed hash, or the values of
 * the range keys. A range bound may give only the leading keys. It then sorts before every row that
 * starts with those values.
 */
public record RoutingPoint(List<Value> values) {
  public RoutingPoint {
    values = List.copyOf(values);
  }

  public static RoutingPoint of(Value... values) {
    return new RoutingPoint(List.of(values));
  }

  public static RoutingPoint ofHash(long hash) {
    return of(new Value.Whole(hash));
  }

  /** The position in the hash space. */
  public long hash() {
    return ((Value.Whole) values.getFirst()).value();
  }
}
