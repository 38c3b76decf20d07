package io.stowage.sql.syntax;

import io.stowage.model.type.SortDirection;

/** One key of an ORDER BY. */
public record OrderByItem(ExpressionSyntax key, SortDirection direction) {}
