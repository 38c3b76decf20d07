package io.stowage.model.expr;

import io.stowage.model.type.DataType;
import org.jspecify.annotations.Nullable;

/**
 * A column with an id that is unique in its query. Exactly one operator defines it; every operator
 * above passes it on under the same id, an outer join included. The name is only for people.
 */
public record Column(int id, String name, DataType type) implements Operand {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Column that
        && id == that.id
        && name.equals(that.name)
        && type.equals(that.type);
  }

  /** The id alone: columns are hashed all through the search. */
  @Override
  public int hashCode() {
    return id;
  }

  @Override
  public String toString() {
    return name + "#" + id;
  }
}
