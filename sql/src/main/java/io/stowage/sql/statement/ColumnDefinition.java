package io.stowage.sql.statement;

import io.stowage.model.table.Field;
import io.stowage.model.table.FieldConstraints;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Optional;
import java.util.OptionalInt;

/** A column of CREATE TABLE or ADD COLUMN, as it was written. */
public record ColumnDefinition(
    String name, DataType type, boolean required, Optional<ColumnDefault> byDefault) {
  /**
   * The DEFAULT is read only now, since a statement earlier in the same message may have set the
   * time zone.
   */
  public Field field() {
    FieldConstraints rules = new FieldConstraints(required, Value.NULL, OptionalInt.empty());
    Field field = new Field(name, type, rules);
    return byDefault.map(value -> value.asDefaultOf(field)).orElse(field);
  }
}
