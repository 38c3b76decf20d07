package io.stowage.catalog.access;

import io.stowage.catalog.job.Change;

/** What a statement needs of a table, if the table exists. */
public record Need(String table, Right right) {
  /** An owner has them all. */
  public enum Right {
    /** Anybody may learn that a name is taken. */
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
