package io.stowage.model.layout;

import io.stowage.model.type.Direction;

/** One step of a table's order: a field's position, and a direction. */
public record SortField(int field, Direction direction) {}
