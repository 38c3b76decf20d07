package io.stowage.acceptance.fuzz.generate;

/** A column of a {@link Relation}. Its name is unique in the job. */
record Attribute(String name, Family family) {
  @Override
  public String toString() {
    return name;
  }
}
