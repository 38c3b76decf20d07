package io.stowage.acceptance.fuzz.generate;

import io.stowage.model.type.SortDirection;

/** One key of an ORDER BY, a SORTED BY or a range partitioning. */
record GeneratedSortKey(GeneratedColumn column, SortDirection direction) {
  @Override
  public String toString() {
    return column + direction.suffix();
  }
}
