package io.stowage.model.expr;

import io.stowage.model.type.SortDirection;

/** One key of a sort order: a column and its direction. */
public record SortKey(Column column, SortDirection direction) {
  public static SortKey ascending(Column column) {
    return new SortKey(column, SortDirection.ASC);
  }
}
