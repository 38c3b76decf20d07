package io.stowage.cli.client;

import io.stowage.sql.text.Token;
import io.stowage.sql.text.Tokens;

/** Quotes names and values, so that they are safe to put in a statement. */
public final class SqlText {
  private SqlText() {}

  public static String name(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  /** Quotes a table name that the user wrote in SQL syntax, with or without a schema. */
  public static String table(String written) {
    Tokens tokens = Tokens.of(written);
    Token first = tokens.name();
    String table =
        name(first.value()) + (tokens.accept(".") ? "." + name(tokens.name().value()) : "");
    tokens.expectEnd();
    return table;
  }
}
