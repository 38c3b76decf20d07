package io.stowage.model.expr;

import io.stowage.model.type.Direction;

/** One step of a sort order. */
public record SortKey(Column column, Direction direction) {
  public static SortKey ascending(Column column) {
    return new SortKey(column, Direction.ASC);
  }
}
