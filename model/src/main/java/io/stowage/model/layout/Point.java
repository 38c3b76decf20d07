package io.stowage.model.layout;

import io.stowage.model.type.Value;
import java.util.List;

/**
 * A position in the space that a {@link Routing} maps rows to: one signed hash, or values of the
 * range keys. A bound may name only the first keys, and then stands before every row that starts
 * so.
 */
public record Point(List<Value> values) {
  public Point {
    values = List.copyOf(values);
  }

  public static Point of(Value... values) {
    return new Point(List.of(values));
  }

  public static Point ofHash(long hash) {
    return of(new Value.Whole(hash));
  }

  /** The position in the hash space. */
  public long hash() {
    return ((Value.Whole) values.getFirst()).value();
  }
}
