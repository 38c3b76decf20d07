package io.stowage.catalog.node;

/**
 * Identifies one incarnation of a coordinator. Once it has been declared dead or replaced by a
 * newer incarnation, the catalog accepts no more work from it.
 */
public record CoordinatorId(String name, long incarnation) {
  @Override
  public String toString() {
    return name + "#" + incarnation;
  }
}
