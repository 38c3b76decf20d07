package io.stowage.model.table;

import io.stowage.model.type.Value;
import java.util.OptionalInt;

/**
 * The constraints and default of a column. Writers check the first two for every row.
 *
 * @param required NOT NULL
 * @param length the most characters of a VARCHAR(n)
 * @param fallback its DEFAULT
 */
public record FieldConstraints(boolean required, OptionalInt length, Value fallback) {
  public static final FieldConstraints NONE =
      new FieldConstraints(false, OptionalInt.empty(), Value.NULL);
}
