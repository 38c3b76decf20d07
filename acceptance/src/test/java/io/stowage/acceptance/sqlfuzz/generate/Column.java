package io.stowage.acceptance.sqlfuzz.generate;

/**
 * A column that a FROM clause brings into scope.
 *
 * @param relation its table's alias; empty for a column that USING has merged
 * @param hidden whether a merged column has taken its bare name
 * @param padded whether an outer join may have put a NULL in its place
 */
record Column(String relation, String name, SqlType type, boolean hidden, boolean padded) {
  Column(String relation, Output output) {
    this(relation, output.name(), output.type(), false, false);
  }

  Column hide() {
    return new Column(relation, name, type, true, padded);
  }

  Column pad() {
    return new Column(relation, name, type, hidden, true);
  }

  @Override
  public String toString() {
    return relation.isEmpty() ? name : relation + "." + name;
  }
}
