package io.stowage.model.table;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import java.util.List;

/** A column of a table or of a result. */
public record Field(String name, DataType type, FieldConstraints rules) {
  /** As in PostgreSQL. */
  private static final int MOST_PER_TABLE = 1600;

  public Field(String name, DataType type) {
    this(name, type, FieldConstraints.NONE);
  }

  /** Throws unless one table may have all these. */
  public static void requireFewEnough(List<Field> fields) {
    if (fields.size() > MOST_PER_TABLE) {
      throw new StowageException(
          SqlState.TOO_MANY_COLUMNS,
          "a table may have %d columns at most; split it".formatted(MOST_PER_TABLE));
    }
  }
}
