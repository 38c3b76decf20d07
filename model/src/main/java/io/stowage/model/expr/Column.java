package io.stowage.model.expr;

import io.stowage.model.type.DataType;
import org.jspecify.annotations.Nullable;

/**
 * A column, with an id that is unique in its query. Exactly one operator defines it. Every operator
 * above passes it on under the same id, even an outer join. The name is used only for display.
 */
public record Column(int id, String name, DataType type) implements ColumnOrLiteral {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Column that
        && id == that.id
        && name.equals(that.name)
        && type.equals(that.type);
  }

  /** Hashes only the id, for speed: the optimizer hashes columns constantly. */
  @Override
  public int hashCode() {
    return id;
  }

  @Override
  public String toString() {
    return name + "#" + id;
  }
}
