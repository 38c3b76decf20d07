package io.stowage.sql.statement;

import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.WriteExtent;
import io.stowage.model.table.TableConstraint;
import io.stowage.sql.statement.SqlStatement.IfExists;
import io.stowage.sql.syntax.RowChangeSyntax;
import java.util.List;

/** Tells the {@link WriteExtent} of a statement. */
public final class StatementExtents {
  private StatementExtents() {}

  public static WriteExtent of(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.Explain explain when explain.analyze() -> of(explain.statement());
      case SqlStatement.WriteToIceberg iceberg -> of(iceberg.write());
      case SqlStatement.Several several -> of(several.parts().getFirst());
      case SqlStatement.CreateTable create -> creating(create.ifExists() == IfExists.SKIP);
      case SqlStatement.CreateTableAs create ->
          !create.isRefresh() && create.reads().contains(create.table())
              ? WriteExtent.EDIT
              : creating(create.ifExists() == IfExists.SKIP);
      case SqlStatement.CreateView _, SqlStatement.DropTable _ -> WriteExtent.OBJECT;
      case SqlStatement.Truncate _ -> WriteExtent.ALL_ROWS;
      case SqlStatement.Insert _, SqlStatement.CopyIn _, SqlStatement.CopyFromFiles _ ->
          WriteExtent.APPEND;
      case SqlStatement.ChangeRows change ->
          change.syntax().verb() == RowChangeSyntax.Verb.DELETE
                  && change.syntax().condition().isEmpty()
                  && change.body().tokens().stream().noneMatch(token -> token.is("using"))
              ? WriteExtent.ALL_ROWS
              : WriteExtent.EDIT;
      case SqlStatement.ReplaceSubpartition _ -> WriteExtent.SUBPARTITION;
      case SqlStatement.ChangeSchema change -> of(change.command());
      case SqlStatement.AlterColumns alter when alter.adds(TableConstraint.Kind.INDEX) ->
          WriteExtent.NONE;
      case SqlStatement.Administer _,
          SqlStatement.SetLayout _,
          SqlStatement.CompactTable _,
          SqlStatement.Regroup _,
          SqlStatement.SplitPartition _,
          SqlStatement.SplitLargePartitions _,
          SqlStatement.ChangeSecondLayout _ ->
          WriteExtent.NONE;
      default -> statement.changes().isEmpty() ? WriteExtent.NONE : WriteExtent.DEFINITION;
    };
  }

  /**
   * The objects on whose columns a new table or view depends, even if it gets none of their rows.
   */
  public static List<String> templatesOf(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.CreateTable _, SqlStatement.CreateTableAs _, SqlStatement.CreateView _ ->
          statement.reads().stream().sorted().toList();
      default -> List.of();
    };
  }

  private static WriteExtent of(SchemaCommand command) {
    return switch (command) {
      case SchemaCommand.CreateSchema create -> creating(create.ifNotExists());
      case SchemaCommand.CloneTable clone -> creating(clone.ifNotExists());
      case SchemaCommand.CreateView _,
          SchemaCommand.DropObjects _,
          SchemaCommand.PurgeTables _,
          SchemaCommand.RenameObject _ ->
          WriteExtent.OBJECT;
      case SchemaCommand.SetComment _, SchemaCommand.SetRetention _, SchemaCommand.PurgeDropped _ ->
          WriteExtent.NONE;
      case SchemaCommand.RestoreTable _,
          SchemaCommand.UndropTable _,
          SchemaCommand.CommitTransaction _ ->
          WriteExtent.DEFINITION;
    };
  }

  private static WriteExtent creating(boolean ifMissing) {
    return ifMissing ? WriteExtent.IF_MISSING : WriteExtent.OBJECT;
  }
}
