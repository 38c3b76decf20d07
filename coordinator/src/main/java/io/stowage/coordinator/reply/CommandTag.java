package io.stowage.coordinator.reply;

import io.stowage.model.access.AccessCommand;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.TableConstraint;
import io.stowage.sql.statement.ConnectionCommand;
import io.stowage.sql.statement.SqlStatement;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * PostgreSQL's command tag, which {@link #toString} spells out.
 *
 * @param command empty for a text without a statement
 * @param notice what the client is told beside it
 */
public record CommandTag(String command, OptionalLong rows, Optional<String> notice) {
  /** The tag of a statement that wrote or returned so many rows. */
  public static CommandTag of(SqlStatement statement, long rows) {
    return switch (statement) {
      case SqlStatement.CreateTableAs create when create.isRefresh() ->
          plain("REFRESH MATERIALIZED VIEW");
      case SqlStatement.Select _, SqlStatement.CreateTableAs _ -> counting("SELECT", rows);
      case SqlStatement.Insert _ -> counting("INSERT 0", rows);
      case SqlStatement.CopyIn _, SqlStatement.CopyOut _, SqlStatement.CreateTableFrom _ ->
          counting("COPY", rows);
      case SqlStatement.Several several -> of(several.parts().getFirst(), rows);
      case SqlStatement.ChangeIndex index ->
          plain(index.newName().isEmpty() ? "DROP INDEX" : "ALTER INDEX");
      case SqlStatement.AlterColumns alter when alter.adds(TableConstraint.Kind.INDEX) ->
          new CommandTag(
              "CREATE INDEX",
              OptionalLong.empty(),
              Optional.of(
                  "there are no indexes, so none was made; to find rows faster, partition or sort the table"));
      case SqlStatement.AlterColumns alter when alter.createsIndex() -> plain("CREATE INDEX");
      case SqlStatement.ChangeRows change when change.syntax().upsert().isPresent() ->
          counting("INSERT 0", rows);
      case SqlStatement.ChangeRows change -> counting(change.syntax().verb().name(), rows);
      case SqlStatement.Truncate _ -> plain("TRUNCATE TABLE");
      case SqlStatement.WriteToIceberg iceberg -> of(iceberg.write(), rows);
      case SqlStatement.CopyToLocation _, SqlStatement.CopyFromFiles _ -> counting("COPY", rows);
      case SqlStatement.CreateTable _ -> plain("CREATE TABLE");
      case SqlStatement.DropTable _ -> plain("DROP TABLE");
      case SqlStatement.CreateView create ->
          plain(create.function().isPresent() ? "CREATE FUNCTION" : "CREATE VIEW");
      case SqlStatement.ChangeSchema change -> plain(commandOf(change.command()));
      case SqlStatement.Savepoint savepoint ->
          plain(
              switch (savepoint.action()) {
                case SET -> "SAVEPOINT";
                case RELEASE -> "RELEASE";
                case ROLL_BACK_TO -> "ROLLBACK";
              });
      case SqlStatement.SetLayout _,
          SqlStatement.SplitPartition _,
          SqlStatement.ReplaceSubpartition _,
          SqlStatement.SplitLargePartitions _,
          SqlStatement.Regroup _,
          SqlStatement.AlterColumns _,
          SqlStatement.CompactTable _,
          SqlStatement.ChangeSecondLayout _ ->
          plain("ALTER TABLE");
      case SqlStatement.Administer administer -> plain(commandOf(administer.decree()));
      case SqlStatement.Explain _ -> plain("EXPLAIN");
      case SqlStatement.SetSetting _ -> plain("SET");
      case SqlStatement.ResetSetting _ -> plain("RESET");
      case SqlStatement.ShowSetting _ -> plain("SHOW");
      case SqlStatement.CallNight _ -> plain("NIGHT");
      case SqlStatement.Begin _ -> plain("BEGIN");
      case SqlStatement.Commit _ -> plain("COMMIT");
      case SqlStatement.Rollback _ -> plain("ROLLBACK");
      case SqlStatement.OnConnection(String _, ConnectionCommand command) ->
          command instanceof ConnectionCommand.Fetch
              ? counting(command.tag(), rows)
              : plain(command.tag());
      case SqlStatement.Empty _ -> plain("");
    };
  }

  private static String commandOf(AccessCommand accessCommand) {
    return switch (accessCommand) {
      case AccessCommand.CreateUser _ -> "CREATE ROLE";
      case AccessCommand.AlterUser _, AccessCommand.AdmitUser _ -> "ALTER ROLE";
      case AccessCommand.ReplaceUser _ -> "CREATE ROLE";
      case AccessCommand.DropUser _ -> "DROP ROLE";
      case AccessCommand.CreateLocation _ -> "CREATE LOCATION";
      case AccessCommand.DropLocation _ -> "DROP LOCATION";
      case AccessCommand.ChangeLocationGrants change -> change.revoke() ? "REVOKE" : "GRANT";
      case AccessCommand.ChangeMemberships change -> change.revoke() ? "REVOKE ROLE" : "GRANT ROLE";
      case AccessCommand.ChangeDefaultPrivileges _ -> "ALTER DEFAULT PRIVILEGES";
      case AccessCommand.SetOwner _, AccessCommand.SetAuditRetention _ -> "ALTER TABLE";
      case AccessCommand.GrantPrivileges _ -> "GRANT";
      case AccessCommand.RevokePrivileges _ -> "REVOKE";
      case AccessCommand.CreatePool _ -> "CREATE POOL";
      case AccessCommand.AlterPool _ -> "ALTER POOL";
      case AccessCommand.DropPool _ -> "DROP POOL";
      case AccessCommand.AssignPool _ -> "ALTER ROLE";
      case AccessCommand.CancelJob _ -> "CANCEL JOB";
    };
  }

  private static String commandOf(SchemaCommand command) {
    return switch (command) {
      case SchemaCommand.CreateSchema _ -> "CREATE SCHEMA";
      case SchemaCommand.CreateView _ -> "CREATE VIEW";
      case SchemaCommand.DropObjects drop -> "DROP " + drop.kind().noun().toUpperCase(Locale.ROOT);
      case SchemaCommand.RenameObject rename ->
          "ALTER " + rename.kind().noun().toUpperCase(Locale.ROOT);
      case SchemaCommand.CloneTable _ -> "CREATE TABLE";
      case SchemaCommand.RestoreTable _, SchemaCommand.SetRetention _ -> "ALTER TABLE";
      case SchemaCommand.PurgeDropped _ -> "PURGE TABLE";
      case SchemaCommand.UndropTable _ -> "UNDROP TABLE";
      case SchemaCommand.PurgeTables _ -> "DROP TABLE";
      case SchemaCommand.SetComment _ -> "COMMENT";
      case SchemaCommand.CommitTransaction _ -> "COMMIT";
    };
  }

  private static CommandTag counting(String command, long rows) {
    return new CommandTag(command, OptionalLong.of(rows), Optional.empty());
  }

  private static CommandTag plain(String command) {
    return new CommandTag(command, OptionalLong.empty(), Optional.empty());
  }

  @Override
  public String toString() {
    return rows.isPresent() ? command + " " + rows.getAsLong() : command;
  }
}
