package io.stowage.catalog.access;

import io.stowage.catalog.job.Change;

/**
 * A privilege that a statement requires on a table. It is not required if the table does not exist.
 */
public record Need(String table, Right right) {
  /** The kinds of privilege. A table's owner has all of them. */
  public enum Right {
    /** No privilege is required, since anybody may learn that a table's name is taken. */
    NONE,
    SELECT,
    INSERT,
    OWNERSHIP
  }

  static Need of(String table, Change change) {
    return new Need(
        table,
        switch (change) {
          case Change.Create _ -> Right.NONE;
          case Change.Append _ -> Right.INSERT;
          case Change.Replace _, Change.Rewrite _, Change.Drop _ -> Right.OWNERSHIP;
        });
  }
}
