package io.stowage.model.table;

/** Writes names into SQL statements. */
public final class SqlIdentifiers {
  private SqlIdentifiers() {}

  /** Always adds quotes, since a name may be a keyword. */
  public static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** The catalog's name of a table or view, with its schema unless that is public. */
  public static String quoteTable(String name) {
    return quote(name).replace(".", "\".\"");
  }
}
