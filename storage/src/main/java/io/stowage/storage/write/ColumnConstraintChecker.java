package io.stowage.storage.write;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.CharacterType;
import java.util.List;
import java.util.OptionalInt;

/** Checks rows against the NOT NULL and VARCHAR(n) constraints of their fields. */
public final class ColumnConstraintChecker {
  private ColumnConstraintChecker() {}

  public static void check(Batch rows, List<Field> fields) {
    for (int position = 0; position < fields.size(); position++) {
      Field field = fields.get(position);
      if (field.rules().required()) {
        refuseNulls(rows.column(position), field);
      }
      if (field.type() instanceof CharacterType(_, OptionalInt length) && length.isPresent()) {
        refuseLonger((TextVector) rows.column(position), length.getAsInt(), field);
      }
    }
  }

  private static void refuseNulls(Vector values, Field field) {
    if (NullMasks.ifAny(values.nulls(), values.size()) != null) {
      throw new StowageException(
          SqlState.NOT_NULL_VIOLATION,
          "column \"%s\" is NOT NULL, but a row has no value for it".formatted(field.name()));
    }
  }

  private static void refuseLonger(TextVector texts, int most, Field field) {
    for (int row = 0; texts.longestBound() > most && row < texts.size(); row++) {
      if (!texts.isNull(row)
          && texts.length(row) > most
          && texts.string(row).codePoints().count() > most) {
        throw new StowageException(
            SqlState.STRING_DATA_RIGHT_TRUNCATION,
            "a value is too long for column \"%s\", a %s; shorten it, or use TEXT"
                .formatted(field.name(), field.type()));
      }
    }
  }
}
