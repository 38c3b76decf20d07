package io.stowage.catalog.access;

import io.stowage.catalog.job.TableChange;
import io.stowage.model.access.Privilege;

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
    OWNERSHIP,
    UPDATE,
    DELETE,
    TRUNCATE,
    /** To create tables and views in a schema, which must exist. */
    CREATE,
    /** Ownership of a materialized view, whose query is needed too. */
    REFRESH
  }

  /** A privilege that can be granted on a stored table. */
  public static RequiredPrivilege of(String table, Privilege privilege) {
    return new RequiredPrivilege(table, Right.valueOf(privilege.name()));
  }

  static RequiredPrivilege of(String table, TableChange change) {
    return new RequiredPrivilege(
        table,
        switch (change) {
          case TableChange.Truncate _ -> Right.TRUNCATE;
          // It names its privileges itself, since a MERGE may need several.
          case TableChange.ChangeRows _ -> change.isPatch() ? Right.OWNERSHIP : Right.NONE;
          case TableChange.Create _ -> Right.NONE;
          case TableChange.Append _ -> Right.INSERT;
          case TableChange.Replace _,
              TableChange.Rewrite _,
              TableChange.ConvertFields _,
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
