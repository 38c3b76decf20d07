package io.stowage.coordinator.reply;

import io.stowage.model.access.Decree;
import io.stowage.sql.statement.Statement;
import java.util.OptionalLong;

/**
 * PostgreSQL's command tag, which {@link #toString} spells out.
 *
 * @param command empty for a text without a statement
 */
public record Tag(String command, OptionalLong rows) {
  /** The tag of a statement that wrote or returned so many rows. */
  public static Tag of(Statement statement, long rows) {
    return switch (statement) {
      case Statement.Select _, Statement.CreateTableAs _ -> counting("SELECT", rows);
      case Statement.Insert _ -> counting("INSERT 0", rows);
      case Statement.CopyIn _, Statement.CopyOut _, Statement.CreateTableFrom _ ->
          counting("COPY", rows);
      case Statement.CreateTable _ -> plain("CREATE TABLE");
      case Statement.DropTable _ -> plain("DROP TABLE");
      case Statement.SetLayout _, Statement.SplitPartition _ -> plain("ALTER TABLE");
      case Statement.Administer administer -> plain(commandOf(administer.decree()));
      case Statement.Explain _ -> plain("EXPLAIN");
      case Statement.SetSetting _ -> plain("SET");
      case Statement.ResetSetting _ -> plain("RESET");
      case Statement.ShowSetting _ -> plain("SHOW");
      case Statement.Begin _ -> plain("BEGIN");
      case Statement.Commit _ -> plain("COMMIT");
      case Statement.Rollback _ -> plain("ROLLBACK");
      case Statement.Empty _ -> plain("");
    };
  }

  private static String commandOf(Decree decree) {
    return switch (decree) {
      case Decree.CreateUser _ -> "CREATE ROLE";
      case Decree.AlterUser _ -> "ALTER ROLE";
      case Decree.DropUser _ -> "DROP ROLE";
      case Decree.SetOwner _ -> "ALTER TABLE";
      case Decree.GrantPrivileges _ -> "GRANT";
      case Decree.RevokePrivileges _ -> "REVOKE";
      case Decree.CancelJob _ -> "CANCEL JOB";
    };
  }

  private static Tag counting(String command, long rows) {
    return new Tag(command, OptionalLong.of(rows));
  }

  private static Tag plain(String command) {
    return new Tag(command, OptionalLong.empty());
  }

  @Override
  public String toString() {
    return rows.isPresent() ? command + " " + rows.getAsLong() : command;
  }
}
