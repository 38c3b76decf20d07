package io.stowage.catalog.node;

/**
 * One run of a coordinator. Once it has been declared dead or succeeded by another, it never acts
 * again.
 */
public record CoordinatorId(String name, long incarnation) {
  @Override
  public String toString() {
    return name + "#" + incarnation;
  }
}
