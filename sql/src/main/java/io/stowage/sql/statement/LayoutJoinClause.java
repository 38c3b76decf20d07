package io.stowage.sql.statement;

import io.stowage.sql.lexer.SqlToken;
import java.util.List;

/** The JOIN clause of ADD LAYOUT, which makes the layout a stored join. */
public record LayoutJoinClause(String partner, List<ColumnEquality> keys) {
  /** Two column names, one of each table, in either order. USING gives the same name twice. */
  public record ColumnEquality(SqlToken left, SqlToken right) {}
}
