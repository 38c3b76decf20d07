package io.stowage.model.layout;

import io.stowage.model.type.SortDirection;

/** One key of a table's sort order: a field's position, and a direction. */
public record SortField(int field, SortDirection direction) {}
