package io.stowage.model.table;

import io.stowage.model.type.DataType;

/** A column of a table or of a result. Every field may hold NULL. */
public record Field(String name, DataType type) {}
