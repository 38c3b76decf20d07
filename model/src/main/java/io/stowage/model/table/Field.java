package io.stowage.model.table;

import io.stowage.model.type.DataType;

/** A column of a table or of a result. */
public record Field(String name, DataType type, FieldRules rules) {
  public Field(String name, DataType type) {
    this(name, type, FieldRules.NONE);
  }
}
