package io.stowage.model.expr;

import io.stowage.model.type.DataType;

/**
 * A column with an id that is unique in its query. Exactly one operator defines it; every operator
 * above passes it on under the same id, an outer join included. The name is only for people.
 */
public record Column(int id, String name, DataType type) implements Operand {
  @Override
  public String toString() {
    return name + "#" + id;
  }
}
