package io.stowage.acceptance.fuzz.generate;

/** A column of a {@link GeneratedRelation}. Its name is unique in the job. */
record GeneratedColumn(String name, TypeFamily family) {
  @Override
  public String toString() {
    return name;
  }
}
