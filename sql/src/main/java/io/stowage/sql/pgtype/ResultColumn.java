package io.stowage.sql.pgtype;

import io.stowage.model.table.Field;
import java.util.List;

/** A column of a result, as it is described to a client. */
public record ResultColumn(String name, PgType type) {
  public static List<ResultColumn> of(List<Field> fields) {
    return fields.stream()
        .map(field -> new ResultColumn(field.name(), PgType.of(field.type())))
        .toList();
  }

  /** The field that holds its values. */
  public Field field() {
    return new Field(name, type.dataType());
  }
}
