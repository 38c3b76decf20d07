package io.stowage.sql.statement;

import io.stowage.model.access.AccessCommand;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.external.StoredObject;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.TableConstraint;
import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.lexer.MaskedPassword;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.FunctionDeclaration;
import io.stowage.sql.syntax.RowChangeSyntax;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** One parsed statement. Column names are kept as tokens, so that errors can point at them. */
public sealed interface SqlStatement {
  /** The statement's own text, without the semicolon and the comments around it. */
  String text();

  /** A statement that binds to a logical plan. */
  sealed interface Planned extends SqlStatement {
    /** The highest {@code $n} in it. */
    default int parameters() {
      return switch (this) {
        case Select select -> select.query().parameters();
        case CreateTableAs create -> create.query().parameters();
        case Insert insert -> insert.query().parameters();
        case CopyOut copy -> copy.query().parameters();
        case ChangeRows change -> LazilyParsedQuery.parameters(change.body().tokens());
        case CopyToLocation copy -> copy.query().parameters();
        case WriteToIceberg iceberg -> iceberg.write().parameters();
        case SetLayout _ -> 0;
      };
    }
  }

  /** What CREATE TABLE does if the name is taken. */
  enum IfExists {
    FAIL,
    REPLACE,
    SKIP
  }

  /** A query whose rows go to the client. */
  record Select(String text, LazilyParsedQuery query) implements Planned {}

  /** CREATE TABLE with columns. */
  record CreateTable(
      String text, String table, IfExists ifExists, TableElements elements, LayoutClauses layout)
      implements SqlStatement {
    /** Those that are written out. Their defaults are read in the current zone. */
    public List<Field> fields() {
      return elements.columns().stream().map(ColumnDefinition::field).toList();
    }
  }

  /** CREATE TABLE ... FROM STDIN, which creates a table and fills it as COPY would, in one step. */
  record CreateTableFrom(String text, CreateTable definition, CopyOptions options)
      implements SqlStatement {}

  /**
   * CREATE TABLE ... AS, in which {@code columns} rename the query's first columns. The table has
   * the {@code declared} fields, if there are any.
   */
  record CreateTableAs(
      String text,
      String table,
      IfExists ifExists,
      List<SqlToken> columns,
      LayoutClauses layout,
      LazilyParsedQuery query,
      List<Field> declared,
      Optional<Materializing> materializing,
      boolean excludesConstraints)
      implements Planned {
    public CreateTableAs(
        String text,
        String table,
        IfExists ifExists,
        List<SqlToken> columns,
        LayoutClauses layout,
        LazilyParsedQuery query,
        List<Field> declared,
        Optional<Materializing> materializing) {
      this(text, table, ifExists, columns, layout, query, declared, materializing, false);
    }

    public CreateTableAs(
        String text,
        String table,
        IfExists ifExists,
        List<SqlToken> columns,
        LayoutClauses layout,
        LazilyParsedQuery query,
        List<Field> declared) {
      this(text, table, ifExists, columns, layout, query, declared, Optional.empty());
    }

    /** Its query then names only the materialized view, which stands for that view's query. */
    public boolean isRefresh() {
      return materializing.filter(view -> view.definition().isEmpty()).isPresent();
    }

    public CreateTableAs withLayout(LayoutClauses other) {
      return new CreateTableAs(
          text,
          table,
          ifExists,
          columns,
          other,
          query,
          declared,
          materializing,
          excludesConstraints);
    }

    /** With EXCLUDING CONSTRAINTS, it takes over none from the table that it replaces. */
    CreateTableAs excludingConstraints() {
      return new CreateTableAs(
          text, table, ifExists, columns, layout, query, declared, materializing, true);
    }
  }

  /**
   * What makes a CREATE TABLE AS a CREATE MATERIALIZED VIEW or, without a definition, a REFRESH.
   */
  record Materializing(Optional<CreateView> definition, String layout, boolean withData) {}

  /**
   * INSERT; without {@code columns}, into the table's first ones.
   *
   * @param replacedSubpartition present if the same job drops the rows of that subpartition
   */
  record Insert(
      String text,
      String table,
      List<SqlToken> columns,
      LazilyParsedQuery query,
      Optional<UntypedConstant> replacedSubpartition)
      implements Planned {
    public Insert(String text, String table, List<SqlToken> columns, LazilyParsedQuery query) {
      this(text, table, columns, query, Optional.empty());
    }
  }

  /**
   * DELETE, UPDATE, MERGE or INSERT with ON CONFLICT, which binds to a query for the rows that
   * change.
   */
  record ChangeRows(String text, String table, LazilyParsedRowChange body) implements Planned {
    public RowChangeSyntax syntax() {
      return body.parsed().tree();
    }

    /** Whether it needs the SELECT privilege on its target. */
    public boolean selectsFromTarget() {
      return syntax()
              .upsert()
              .map(upsert -> !upsert.keys().isEmpty() || upsert.constraint().isPresent())
              .orElse(body.parsed().namesColumns())
          || body.parsed().tables().contains(table)
          || syntax().verb() == RowChangeSyntax.Verb.MERGE;
    }
  }

  /** TRUNCATE. */
  record Truncate(String text, String table) implements SqlStatement {}

  /**
   * TRUNCATE or DROP INDEX of several objects, which runs as one statement for each, in a
   * transaction.
   */
  record Several(String text, List<SqlStatement> parts) implements SqlStatement {
    /** {@code part} makes the statement for one name, given the text that it has by itself. */
    static SqlStatement of(
        String text,
        List<List<SqlToken>> names,
        String verb,
        BiFunction<String, List<SqlToken>, SqlStatement> part) {
      return names.size() == 1
          ? part.apply(text, names.getFirst())
          : new Several(
              text,
              names.stream()
                  .map(name -> part.apply(verb + " " + TargetNameParser.spelling(name), name))
                  .toList());
    }
  }

  /**
   * ALTER INDEX ... RENAME, or DROP INDEX if there is no new name. Its table is found when it is
   * planned.
   *
   * @param index its name as if it were a table's
   */
  record ChangeIndex(String text, String index, List<SqlToken> written, Optional<SqlToken> newName)
      implements SqlStatement {}

  /** COPY FROM STDIN; without {@code columns}, into all of them. */
  record CopyIn(String text, String table, List<SqlToken> columns, CopyOptions options)
      implements SqlStatement {}

  /**
   * COPY FROM a URL, which the workers read; without {@code columns}, into all of them.
   *
   * @param reader the call that reads the files, without the table's columns
   * @param ledger the table of the files that have been loaded already
   * @param files if present, the only ones to read
   */
  record CopyFromFiles(
      String text,
      String table,
      List<SqlToken> columns,
      ExternalTableName reader,
      Optional<String> ledger,
      Optional<List<StoredObject>> files)
      implements SqlStatement {
    /** The step of a COPY with a ledger that reads the new files. */
    public CopyFromFiles ofOnly(List<StoredObject> some) {
      return new CopyFromFiles(text, table, columns, reader, Optional.empty(), Optional.of(some));
    }
  }

  /** COPY TO STDOUT, of a query or of a table. */
  record CopyOut(String text, LazilyParsedQuery query, CopyOptions options) implements Planned {}

  /**
   * COPY TO a URL, which the workers write.
   *
   * @param url in canonical form
   * @param suffix how the names of its files end, such as {@code .csv.gz}
   * @param partitionBy the columns whose values name its subfolders
   */
  record CopyToLocation(
      String text,
      LazilyParsedQuery query,
      String url,
      CopyOptions options,
      String suffix,
      boolean overwrite,
      List<String> partitionBy)
      implements Planned {
    /** Whether the URL names one file, and not a folder of them. */
    public boolean isSingleFile() {
      return url.endsWith(suffix);
    }
  }

  /** A CREATE TABLE AS or an INSERT whose target is an Iceberg table. */
  record WriteToIceberg(IcebergTableReference table, Planned write) implements Planned {
    @Override
    public String text() {
      return write.text();
    }

    public boolean creates() {
      return write instanceof CreateTableAs;
    }
  }

  /** DROP TABLE. */
  record DropTable(String text, String table, boolean ifExists, boolean cascade)
      implements SqlStatement {}

  /** CREATE VIEW, in which {@code columns} rename the query's first columns, or CREATE FUNCTION. */
  record CreateView(
      String text,
      String view,
      boolean orReplace,
      List<SqlToken> columns,
      LazilyParsedQuery query,
      Optional<FunctionDeclaration> function)
      implements SqlStatement {}

  /** Any other statement that the catalog executes as a schema command. */
  record ChangeSchema(String text, SchemaCommand command) implements SqlStatement {}

  /** ALTER TABLE ... SET, which binds to a Write of all the table's rows that replaces them. */
  record SetLayout(String text, String table, LayoutClauses layout) implements Planned {}

  /** ALTER TABLE [IF EXISTS] with actions on columns and constraints, or CREATE INDEX. */
  record AlterColumns(String text, String table, boolean ifExists, List<ColumnAction> actions)
      implements SqlStatement {
    public boolean changesTypes() {
      return actions.stream().anyMatch(ColumnAction.SetType.class::isInstance);
    }

    public boolean createsIndex() {
      return adds(TableConstraint.Kind.UNIQUE_INDEX) || adds(TableConstraint.Kind.INDEX);
    }

    public boolean adds(TableConstraint.Kind kind) {
      return actions.stream()
          .anyMatch(
              action -> action instanceof ColumnAction.AddConstraint add && add.kind() == kind);
    }
  }

  /** ALTER TABLE ... SPLIT PARTITION, counting from 0. */
  record SplitPartition(String text, String table, int partition) implements SqlStatement {}

  /** ALTER TABLE ... REGROUP [WITH partner | SLICES n]. */
  record Regroup(String text, String table, Optional<String> partner, OptionalInt slices)
      implements SqlStatement {}

  /** ALTER TABLE ... SPLIT LARGE PARTITIONS [TARGET n ROWS]. */
  record SplitLargePartitions(String text, String table, OptionalInt targetRows)
      implements SqlStatement {}

  /** ALTER TABLE ... REPLACE SUBPARTITION, or DROP SUBPARTITION if there are no new rows. */
  record ReplaceSubpartition(
      String text, String table, UntypedConstant value, Optional<Insert> newRows)
      implements SqlStatement {}

  /** ALTER TABLE ... COMPACT [LAYOUT name] [MINOR]. */
  record CompactTable(String text, String table, Optional<String> secondLayout, boolean minor)
      implements SqlStatement {
    /** A minor compaction of a table, or of one of its second layouts. */
    public static CompactTable minor(String table, Optional<String> secondLayout) {
      String layout =
          secondLayout.map(name -> "LAYOUT " + SqlIdentifiers.quote(name) + " ").orElse("");
      String text =
          "ALTER TABLE %s COMPACT %sMINOR".formatted(SqlIdentifiers.quoteTable(table), layout);
      return new CompactTable(text, table, secondLayout, true);
    }

    /** Whether it promises that no deleted row or dropped column of the table stays on disk. */
    public boolean erases() {
      return !minor && secondLayout.isEmpty();
    }
  }

  /** A statement about one second layout of a table. */
  sealed interface ChangeSecondLayout extends SqlStatement {
    String table();

    /** The name of the layout. */
    String name();
  }

  /** ALTER TABLE ... ADD LAYOUT; without {@code columns}, of all of them. */
  record AddLayout(
      String text,
      String table,
      String name,
      List<SqlToken> columns,
      Optional<LayoutJoinClause> join,
      LayoutClauses layout)
      implements ChangeSecondLayout {}

  /** ALTER TABLE ... REFRESH LAYOUT. */
  record RefreshLayout(String text, String table, String name) implements ChangeSecondLayout {}

  /** ALTER TABLE ... DROP LAYOUT. */
  record DropLayout(String text, String table, String name, boolean ifExists)
      implements ChangeSecondLayout {}

  /** EXPLAIN [ANALYZE]. */
  record Explain(String text, boolean analyze, boolean json, Planned statement)
      implements SqlStatement {}

  /**
   * An access command, which concerns users, privileges or another job. Any password in its text is
   * masked.
   */
  record Administer(String text, AccessCommand decree, Optional<MaskedPassword> password)
      implements SqlStatement {}

  /** SET, with the name in lower case. Several values are joined by ", ". */
  record SetSetting(String text, String name, String value, boolean local) implements SqlStatement {
    /** The name in SET TRANSACTION, whose value is modes as in {@link Begin}. */
    public static final String TRANSACTION = "transaction";

    /** Likewise in SET SESSION CHARACTERISTICS AS TRANSACTION. */
    public static final String CHARACTERISTICS = "session characteristics";
  }

  /** RESET or SET ... TO DEFAULT; without a name, RESET ALL. */
  record ResetSetting(String text, Optional<String> name, boolean local) implements SqlStatement {}

  /** SHOW; without a name, SHOW ALL. */
  record ShowSetting(String text, Optional<String> name) implements SqlStatement {}

  /** NIGHT, by which {@code stowage run} reads and writes the record of its night. */
  record CallNight(String text, String call) implements SqlStatement {}

  /** A statement about prepared statements or cursors. */
  record OnConnection(String text, ConnectionCommand command) implements SqlStatement {}

  /** BEGIN or START TRANSACTION, with modes such as "read committed, read only", or none. */
  record Begin(String text, String modes) implements SqlStatement {}

  /** COMMIT or END. */
  record Commit(String text) implements SqlStatement {}

  /** ROLLBACK or ABORT. */
  record Rollback(String text) implements SqlStatement {}

  /** SAVEPOINT, RELEASE or ROLLBACK TO. */
  record Savepoint(String text, Action action, String name) implements SqlStatement {
    /** Which of the three it is. */
    public enum Action {
      SET,
      RELEASE,
      ROLL_BACK_TO
    }
  }

  /** A text with nothing but space, comments and semicolons. */
  record Empty(String text) implements SqlStatement {}

  /** The table that running this statement creates, changes or drops. */
  default Optional<String> writes() {
    return TouchedTables.written(this);
  }

  /** The existing table that running this statement may put new values into. */
  default Optional<String> fills() {
    return switch (this) {
      case Insert _, CopyIn _, CopyFromFiles _, ChangeRows _, ReplaceSubpartition _ -> writes();
      case Explain explain when explain.analyze() -> explain.statement().fills();
      default -> Optional.empty();
    };
  }

  /** Whether it runs as several jobs, which a transaction must make one. */
  default boolean isCompound() {
    return this instanceof Several
        || (this instanceof CopyFromFiles copy && copy.ledger().isPresent());
  }

  /** Whether it writes files or an Iceberg table, which the catalog knows nothing of. */
  default boolean writesOutside() {
    return this instanceof CopyToLocation || this instanceof WriteToIceberg;
  }

  /** The tables whose rows it reads. */
  default Set<String> reads() {
    return TouchedTables.read(this);
  }

  /** The tables, views and schemas that running it changes, if only in their owners or grants. */
  default List<String> changes() {
    if (this instanceof Several several) {
      return several.parts().stream().flatMap(part -> part.changes().stream()).toList();
    }
    if (this instanceof CopyFromFiles copy && copy.ledger().isPresent()) {
      return List.of(copy.table(), copy.ledger().get());
    }
    if (this instanceof ChangeSchema change) {
      return change.command().objects();
    }
    return this instanceof Administer administer
        ? administer.decree().objects()
        : writes().stream().toList();
  }

  /** All the tables, views and schemas that it names. */
  default Stream<String> names() {
    SqlStatement subject = this instanceof Explain explain ? explain.statement() : this;
    return Stream.concat(
        subject.changes().stream(), subject.reads().stream().map(PastTableName::tableOf));
  }
}
