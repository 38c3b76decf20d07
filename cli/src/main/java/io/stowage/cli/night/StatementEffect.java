package io.stowage.cli.night;

import io.stowage.model.schema.SchemaCommand;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.ColumnAction;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.SqlStatement.IfExists;
import io.stowage.sql.syntax.RowChangeSyntax;
import java.util.List;
import java.util.Optional;
import java.util.Set;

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
      case SqlStatement.Select _,
          SqlStatement.CreateTable _,
          SqlStatement.CreateTableAs _,
          SqlStatement.CreateView _,
          SqlStatement.Insert _,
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

  static boolean drops(SqlStatement statement) {
    return statement instanceof SqlStatement.DropTable
        || (statement instanceof SqlStatement.ChangeSchema(String _, SchemaCommand command)
            && (command instanceof SchemaCommand.DropObjects
                || command instanceof SchemaCommand.PurgeTables));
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

  static Optional<SchemaCommand.RenameObject> renaming(SqlStatement statement) {
    return statement instanceof SqlStatement.ChangeSchema change
            && change.command() instanceof SchemaCommand.RenameObject rename
        ? Optional.of(rename)
        : Optional.empty();
  }

  static boolean changesIndex(SqlStatement statement) {
    return statement instanceof SqlStatement.ChangeIndex
        || (statement instanceof SqlStatement.Several several
            && changesIndex(several.parts().getFirst()));
  }

  /** The name that a CREATE INDEX gives. */
  static Optional<String> indexNamedBy(SqlStatement statement) {
    return statement instanceof SqlStatement.AlterColumns alter
            && alter.createsIndex()
            && alter.actions().getFirst() instanceof ColumnAction.AddConstraint add
        ? add.name().map(SqlToken::value)
        : Optional.empty();
  }

  static boolean goesBackInHistory(SqlStatement statement) {
    return statement instanceof SqlStatement.ChangeSchema(String _, SchemaCommand command)
        && (command instanceof SchemaCommand.UndropTable
            || command instanceof SchemaCommand.RestoreTable);
  }

  /** Whether it gives this name to an object, without looking for it along the search path. */
  static boolean givesName(SqlStatement statement, String name) {
    return renaming(statement)
        .map(rename -> !rename.name().equals(name))
        .orElseGet(
            () ->
                of(statement) == CREATES
                    || of(statement) == MAY_CREATE
                    || statement instanceof SqlStatement.CreateView);
  }

  static boolean hasWord(SqlStatement statement, String word) {
    return TokenCursor.of(statement.text()).takeUntil(_ -> false).stream()
        .anyMatch(token -> token.is(word));
  }

  /** The text of a plain CREATE or a SELECT INTO, for a run in which its object exists already. */
  static String overExisting(SqlStatement statement) {
    if (withoutExplain(statement) instanceof SqlStatement.CopyToLocation) {
      return overwriting(statement.text());
    }
    StringBuilder text = new StringBuilder(statement.text());
    TokenCursor tokens = TokenCursor.of(statement.text());
    List<SqlToken> head =
        tokens.takeUntil(token -> token.isOneOf(Set.of("create", "select", "with")));
    if (tokens.accept("create", "index") || tokens.accept("create", "unique", "index")) {
      tokens.accept("concurrently");
      return tokens.accept("if", "not")
          ? statement.text()
          : text.insert(tokens.peek().start(), " IF NOT EXISTS ").toString();
    }
    if (tokens.accept("create", "schema")) {
      return text.insert(tokens.peek().start(), "IF NOT EXISTS ").toString();
    }
    if (tokens.peek().is("create")) {
      int afterCreate = tokens.take().end();
      if (withoutExplain(statement) instanceof SqlStatement.CreateTableAs) {
        // The first run had no constraints to keep.
        tokens.takeUntil(token -> token.is("table") || token.is("view"));
        text.insert(tokens.peek().end(), " EXCLUDING CONSTRAINTS ");
      }
      return text.insert(afterCreate, " OR REPLACE").toString();
    }
    int query = head.stream().anyMatch(token -> token.is("explain")) ? tokens.peek().start() : 0;
    while (tokens.takeUntil(token -> token.is("into")).getLast().isOneOf(Set.of("as", "."))) {
      tokens.take();
    }
    int into = tokens.take().start();
    tokens.accept("unlogged");
    tokens.accept("table");
    int name = tokens.peek().start();
    int end = tokens.take().end();
    while (tokens.accept(".")) {
      end = tokens.take().end();
    }
    String create =
        "CREATE OR REPLACE TABLE EXCLUDING CONSTRAINTS %s AS ".formatted(text.substring(name, end));
    return text.replace(into, end, " ").insert(query, create).toString();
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
