package io.stowage.cli.night;

import io.stowage.model.access.Privilege;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.ColumnAction;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.SqlStatement.IfExists;
import io.stowage.sql.syntax.RowChangeSyntax;
import java.util.List;

/** What a statement does to the contents of what it writes. */
enum StatementEffect {
  /** The object is new. */
  CREATES,
  /** The object is new, and takes the place of any old one. */
  REPLACES,
  /** It is created unless it exists. */
  MAY_CREATE,
  /** All rows and columns are still there afterwards. */
  KEEPS,
  /** Some rows or columns may be changed or removed. */
  EDITS,
  /** No rows are left under this name. */
  REMOVES;

  static StatementEffect of(SqlStatement statement) {
    return switch (withoutExplain(statement)) {
      case SqlStatement.CreateTable create -> creating(create.ifExists());
      case SqlStatement.CreateTableAs create -> creating(create.ifExists());
      case SqlStatement.CreateView create -> create.orReplace() ? REPLACES : CREATES;
      case SqlStatement.CopyToLocation _ -> REPLACES;
      case SqlStatement.WriteToIceberg iceberg -> of(iceberg.write());
      case SqlStatement.DropTable _, SqlStatement.Truncate _ -> REMOVES;
      case SqlStatement.Several several -> of(several.parts().getFirst());
      case SqlStatement.ChangeRows change -> changing(change.syntax());
      case SqlStatement.AlterColumns _, SqlStatement.ReplaceSubpartition _ -> EDITS;
      case SqlStatement.ChangeSchema change ->
          switch (change.command()) {
            case SchemaCommand.DropObjects _,
                SchemaCommand.PurgeTables _,
                SchemaCommand.RenameObject _ ->
                REMOVES;
            case SchemaCommand.CloneTable clone ->
                clone.orReplace() ? REPLACES : clone.ifNotExists() ? MAY_CREATE : CREATES;
            case SchemaCommand.CreateSchema create -> create.ifNotExists() ? MAY_CREATE : CREATES;
            case SchemaCommand.UndropTable _ -> CREATES;
            case SchemaCommand.RestoreTable _ -> EDITS;
            default -> KEEPS;
          };
      default -> KEEPS;
    };
  }

  /**
   * Whether the names in a statement tell all that it reads and changes. One of any other kind,
   * such as a DROP INDEX, which does not name its table, keeps its place against all other jobs.
   */
  static boolean isKnown(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.Explain explain -> isKnown(explain.statement());
      case SqlStatement.Several several ->
          several.parts().stream().allMatch(StatementEffect::isKnown);
      case SqlStatement.ChangeSchema change ->
          switch (change.command()) {
            case SchemaCommand.CreateSchema _,
                SchemaCommand.DropObjects _,
                SchemaCommand.RenameObject _,
                SchemaCommand.SetComment _,
                SchemaCommand.CloneTable _,
                SchemaCommand.RestoreTable _,
                SchemaCommand.SetRetention _,
                SchemaCommand.PurgeTables _,
                SchemaCommand.PurgeDropped _ ->
                true;
            default -> false;
          };
      case SqlStatement.Administer _ ->
          !statement.changes().isEmpty()
              && statement.changes().stream()
                  .noneMatch(it -> ObjectNames.isSchema(it) || it.equals(Privilege.PUBLIC_SCHEMA));
      case SqlStatement.Select _,
          SqlStatement.CreateTable _,
          SqlStatement.CreateTableAs _,
          SqlStatement.CreateView _,
          SqlStatement.Insert _,
          SqlStatement.CopyFromFiles _,
          SqlStatement.ChangeRows _,
          SqlStatement.Truncate _,
          SqlStatement.DropTable _,
          SqlStatement.CopyToLocation _,
          SqlStatement.WriteToIceberg _,
          SqlStatement.SetLayout _,
          SqlStatement.AlterColumns _,
          SqlStatement.SplitPartition _,
          SqlStatement.SplitLargePartitions _,
          SqlStatement.Regroup _,
          SqlStatement.ReplaceSubpartition _,
          SqlStatement.CompactTable _,
          SqlStatement.ChangeSecondLayout _,
          SqlStatement.SetSetting _,
          SqlStatement.ResetSetting _,
          SqlStatement.ShowSetting _,
          SqlStatement.Begin _,
          SqlStatement.Commit _,
          SqlStatement.Savepoint _ ->
          true;
      default -> JobFileParser.hasNoEffect(statement);
    };
  }

  static boolean refreshes(SqlStatement statement) {
    return withoutExplain(statement) instanceof SqlStatement.CreateTableAs create
        && create.isRefresh();
  }

  /** Whether it writes rows, and its command tag does not say how many. */
  static boolean hasNoCount(SqlStatement statement) {
    return statement instanceof SqlStatement.ReplaceSubpartition || refreshes(statement);
  }

  static boolean drops(SqlStatement statement) {
    return statement instanceof SqlStatement.DropTable
        || (statement instanceof SqlStatement.ChangeSchema(String _, SchemaCommand command)
            && (command instanceof SchemaCommand.DropObjects
                || command instanceof SchemaCommand.PurgeTables));
  }

  static boolean renames(SqlStatement statement) {
    return statement instanceof SqlStatement.ChangeSchema change
        && change.command() instanceof SchemaCommand.RenameObject;
  }

  static boolean undrops(SqlStatement statement) {
    return statement instanceof SqlStatement.ChangeSchema change
        && change.command() instanceof SchemaCommand.UndropTable;
  }

  /** Whether a name may no longer mean the query of a view after it. */
  static boolean mayEndView(SqlStatement statement) {
    return drops(statement) || renames(statement) || statement instanceof SqlStatement.CreateView;
  }

  /** Whether it may put new rows into a table that exists. */
  static boolean addsRows(SqlStatement statement) {
    return switch (withoutExplain(statement)) {
      case SqlStatement.ChangeRows change ->
          change.syntax().upsert().isPresent()
              || change.syntax().verb() == RowChangeSyntax.Verb.MERGE;
      case SqlStatement.ReplaceSubpartition replace -> replace.newRows().isPresent();
      default -> statement.fills().isPresent();
    };
  }

  /** Whether something that a reader could see before the statement may be gone after it. */
  static boolean destroys(SqlStatement statement) {
    return switch (of(statement)) {
      case REPLACES, EDITS, REMOVES -> true;
      case CREATES, MAY_CREATE, KEEPS -> false;
    };
  }

  static boolean hasWord(SqlStatement statement, String word) {
    return TokenCursor.of(statement.text()).takeUntil(_ -> false).stream()
        .anyMatch(token -> token.is(word));
  }

  /** The text of a COPY or a CREATE, for a run in which its target exists already. */
  static String overExisting(SqlStatement statement) {
    if (statement instanceof SqlStatement.CopyToLocation) {
      return overwriting(statement.text());
    }
    SqlToken verb = TokenCursor.of(statement.text()).peek();
    return of(statement) == CREATES && verb.is("create")
        ? new StringBuilder(statement.text()).insert(verb.end(), " OR REPLACE").toString()
        : statement.text();
  }

  /** See {@link ScriptJob#overIndexes}. */
  static List<String> overIndex(SqlStatement statement, boolean drops) {
    if (!(statement instanceof SqlStatement.AlterColumns alter
        && alter.createsIndex()
        && alter.actions().getFirst() instanceof ColumnAction.AddConstraint add
        && add.name().isPresent())) {
      return List.of(statement.text());
    }
    SqlToken name = add.name().get();
    if (drops) {
      String schema =
          alter.table().contains(".")
              ? SqlIdentifiers.quote(ObjectNames.schemaOf(alter.table())) + "."
              : "";
      return List.of(
          "DROP INDEX IF EXISTS " + schema + SqlIdentifiers.quote(name.value()), alter.text());
    }
    TokenCursor tokens = TokenCursor.of(alter.text());
    tokens.takeUntil(token -> token.is("index"));
    tokens.take();
    tokens.accept("concurrently");
    return List.of(
        tokens.peek().is("if")
            ? alter.text()
            : new StringBuilder(alter.text())
                .insert(tokens.peek().start(), "IF NOT EXISTS ")
                .toString());
  }

  boolean creates() {
    return this == CREATES || this == REPLACES || this == MAY_CREATE;
  }

  /** The statement that is really run. */
  static SqlStatement withoutExplain(SqlStatement statement) {
    return statement instanceof SqlStatement.Explain explain && explain.analyze()
        ? explain.statement()
        : statement;
  }

  private static StatementEffect creating(IfExists ifExists) {
    return switch (ifExists) {
      case FAIL -> CREATES;
      case REPLACE -> REPLACES;
      case SKIP -> MAY_CREATE;
    };
  }

  private static StatementEffect changing(RowChangeSyntax change) {
    if (!change.deletesRows()) {
      return KEEPS;
    }
    return change.verb() == RowChangeSyntax.Verb.DELETE && change.condition().isEmpty()
        ? REMOVES
        : EDITS;
  }

  /**
   * A COPY that says {@code OVERWRITE false}, or has options without parentheses, stays as it is.
   */
  private static String overwriting(String copy) {
    List<SqlToken> withEnd = TokenCursor.of(copy).takeUntil(_ -> false);
    List<SqlToken> tokens = withEnd.subList(0, withEnd.size() - 1);
    SqlToken last = tokens.getLast();
    List<SqlToken> afterTo =
        tokens.reversed().stream().takeWhile(token -> !token.is("to")).toList();
    if (afterTo.size() == 1) {
      return copy.substring(0, last.end()) + " (OVERWRITE)";
    }
    return last.is(")") && afterTo.stream().noneMatch(token -> token.is("overwrite"))
        ? copy.substring(0, last.start()) + ", OVERWRITE)"
        : copy;
  }
}
