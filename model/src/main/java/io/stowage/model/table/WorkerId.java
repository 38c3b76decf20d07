package io.stowage.model.table;

/** A worker's name, which stays the same across restarts. */
public record WorkerId(String name) implements Comparable<WorkerId> {
  @Override
  public int compareTo(WorkerId other) {
    return name.compareTo(other.name);
  }

  @Override
  public String toString() {
    return name;
  }
}
