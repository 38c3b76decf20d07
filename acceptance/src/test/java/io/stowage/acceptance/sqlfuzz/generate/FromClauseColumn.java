package io.stowage.acceptance.sqlfuzz.generate;

/**
 * A column that a FROM clause brings into scope.
 *
 * @param relation its table's alias; empty for a column that USING has merged
 * @param hidden whether a merged column has taken its bare name
 * @param padded whether an outer join may have put a NULL in its place
 */
record FromClauseColumn(
    String relation, String name, GeneratedSqlType type, boolean hidden, boolean padded) {
  FromClauseColumn(String relation, GeneratedOutputColumn output) {
    this(relation, output.name(), output.type(), false, false);
  }

  FromClauseColumn hide() {
    return new FromClauseColumn(relation, name, type, true, padded);
  }

  FromClauseColumn pad() {
    return new FromClauseColumn(relation, name, type, hidden, true);
  }

  @Override
  public String toString() {
    return relation.isEmpty() ? name : relation + "." + name;
  }
}
