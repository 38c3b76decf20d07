package io.stowage.sql.syntax;

import io.stowage.model.type.Direction;

/** One key of an ORDER BY. */
public record SortItem(Expression key, Direction direction) {}
