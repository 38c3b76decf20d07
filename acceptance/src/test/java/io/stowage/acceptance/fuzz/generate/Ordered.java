package io.stowage.acceptance.fuzz.generate;

import io.stowage.model.type.Direction;

/** One key of an ORDER BY, a SORTED BY or a range partitioning. */
record Ordered(Attribute column, Direction direction) {
  @Override
  public String toString() {
    return column + direction.suffix();
  }
}
