package io.stowage.model.external;

import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import java.util.OptionalInt;

/**
 * How one field of an external table is found in its files. It is NULL in a file that lacks it, and
 * is cast where a file has it with another type.
 *
 * @param fieldId if present, it is matched in place of the name in every file that has field ids
 * @param guessed whether the type was inferred from only some rows of text. The other rows are then
 *     held to the rules of the inference, so that {@code 007} is not silently read as 7.
 */
public record ExternalColumn(String name, DataType type, OptionalInt fieldId, boolean guessed) {
  public ExternalColumn(String name, DataType type, OptionalInt fieldId) {
    this(name, type, fieldId, false);
  }

  public ExternalColumn(String name, DataType type) {
    this(name, type, OptionalInt.empty());
  }

  public Field field() {
    return new Field(name, type);
  }
}
