package io.stowage.catalog.access;

import io.stowage.catalog.job.TableChange;

/**
 * A privilege that a statement requires on a table. It is not required if the table does not exist.
 */
public record RequiredPrivilege(String table, Right right) {
  /** The kinds of privilege. A table's owner has all of them. */
  public enum Right {
    /** No privilege is required, since anybody may learn that a table's name is taken. */
    NONE,
    SELECT,
    INSERT,
    OWNERSHIP
  }

  static RequiredPrivilege of(String table, TableChange change) {
    return new RequiredPrivilege(
        table,
        switch (change) {
          case TableChange.Create _ -> Right.NONE;
          case TableChange.Append _ -> Right.INSERT;
          case TableChange.Replace _,
              TableChange.Rewrite _,
              TableChange.AlterFields _,
              TableChange.Drop _,
              TableChange.Compact _,
              TableChange.BuildLayout _,
              TableChange.ExtendLayout _,
              TableChange.DropLayout _ ->
              Right.OWNERSHIP;
        });
  }
}
