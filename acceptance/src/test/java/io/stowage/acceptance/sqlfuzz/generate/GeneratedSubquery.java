package io.stowage.acceptance.sqlfuzz.generate;

import java.util.List;

/** A query, and the columns of its result. */
record GeneratedSubquery(String sql, List<GeneratedOutputColumn> outputs, Form form) {
  /**
   * These marks enclose each derived table and WITH query, until {@link RandomSqlQuery} removes
   * them.
   */
  static final String TABLE_START = "{{";

  static final String TABLE_END = "}}";

  /** How the query ends, which decides what may be put around it. */
  enum Form {
    /** One SELECT or VALUES, which needs no parentheses in a set operation. */
    SIMPLE,
    COMPOUND,
    /** It ends in an ORDER BY that leaves no ties but between equal rows. */
    TOTALLY_ORDERED
  }

  List<GeneratedSqlType> types() {
    return outputs.stream().map(GeneratedOutputColumn::type).toList();
  }

  String asTable() {
    return TABLE_START + sql + TABLE_END;
  }

  String asOperand() {
    return form == Form.SIMPLE ? sql : "(" + sql + ")";
  }
}
