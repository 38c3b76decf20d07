package io.stowage.cli.client;

import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;

/** Quotes names and values, so that they are safe to put in a statement. */
public final class SqlQuoting {
  private SqlQuoting() {}

  public static String name(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  /** Quotes a table name that the user wrote in SQL syntax, with or without a schema. */
  public static String table(String written) {
    TokenCursor tokens = TokenCursor.of(written);
    SqlToken first = tokens.name();
    String table =
        name(first.value()) + (tokens.accept(".") ? "." + name(tokens.name().value()) : "");
    if (!IcebergTableReference.allIn(written).isEmpty()) {
      throw first.unsupported(
          "importing or exporting an Iceberg table",
          "in SQL, use CREATE TABLE ... AS or INSERT with read_csv or read_parquet, or COPY (SELECT ...) TO a URL");
    }
    tokens.expectEnd();
    return table;
  }
}
