package io.stowage.sql.build;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.type.DataType;

/** Hands out the columns of one query, each with an id of its own. */
public final class ColumnIds {
  /** Some subqueries are read twice, so a short text can ask for a huge plan by nesting them. */
  private static final int MAX_COLUMNS = 500_000;

  private int next = 1;

  public Column fresh(String name, DataType type) {
    if (next > MAX_COLUMNS) {
      throw new StowageException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the query's plan is too large; split it into several jobs");
    }
    return new Column(next++, name, type);
  }

  public Column like(Column column) {
    return fresh(column.name(), column.type());
  }
}
