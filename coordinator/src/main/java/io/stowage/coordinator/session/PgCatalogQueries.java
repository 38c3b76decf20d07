package io.stowage.coordinator.session;

import io.stowage.catalog.nightrecord.StepMoment;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.Field;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.sql.analyzer.BindingEnvironment;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.interpreter.QueryInterpreter;
import io.stowage.sql.interpreter.VirtualTable;
import io.stowage.sql.pgcatalog.CatalogSession;
import io.stowage.sql.pgcatalog.PgCatalogDatabase;
import io.stowage.sql.pgcatalog.SessionDirectory;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.sql.statement.LazilyParsedQuery;
import io.stowage.sql.statement.SqlStatement;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers one session's queries of pg_catalog and information_schema, on its coordinator. */
final class PgCatalogQueries implements CatalogSession {
  private final UserIdentity user;
  private final SessionSettings settings;
  private final Consumer<SqlStatement.SetSetting> setter;
  private final StatementExecutor executor;
  private SessionDirectory directory = SessionDirectory.NONE;

  /** Is told the name and value of each setting that a query reads. */
  private BiConsumer<String, String> onRead = (_, _) -> {};

  PgCatalogQueries(
      UserIdentity user,
      SessionSettings settings,
      Consumer<SqlStatement.SetSetting> setter,
      StatementExecutor executor) {
    this.user = user;
    this.settings = settings;
    this.setter = setter;
    this.executor = executor;
  }

  /** The statement's query, if it is one that is answered here. */
  static Optional<LazilyParsedQuery> queryOf(SqlStatement statement) {
    return statement instanceof SqlStatement.Select select
            && PgCatalogDatabase.answers(select.query())
        ? Optional.of(select.query())
        : Optional.empty();
  }

  /**
   * A table or view that was named like a relation of pg_catalog could never be read. It can be
   * dropped.
   */
  static void rejectWriteToCatalogs(SqlStatement statement) {
    Optional<String> target =
        Stream.concat(statement.writes().stream(), newName(statement).stream())
            .filter(PgCatalogDatabase::hasRelation)
            .findFirst();
    if (target.isPresent() && !(statement instanceof SqlStatement.DropTable)) {
      throw new StowageException(
          SqlState.RESERVED_NAME,
          "\"%s\" is the name of a table of pg_catalog, which can only be read"
              .formatted(target.get()));
    }
  }

  /** The name that RENAME TO or SET SCHEMA gives. */
  private static Optional<String> newName(SqlStatement statement) {
    return statement instanceof SqlStatement.ChangeSchema change
            && change.command() instanceof SchemaCommand.RenameObject rename
        ? Optional.of(rename.newName())
        : Optional.empty();
  }

  void join(SessionDirectory sessions) {
    directory = sessions;
  }

  StatementDescription describe(
      JobSettings jobSettings,
      LazilyParsedQuery query,
      List<Optional<DataType>> declared,
      StatementCancellation cancellation) {
    List<Optional<DataType>> all =
        Stream.concat(declared.stream(), Stream.generate(Optional::<DataType>empty))
            .limit(Math.max(declared.size(), query.parameters()))
            .toList();
    return interpret(
        jobSettings, cancellation, interpreter -> interpreter.describe(query.syntax(), all));
  }

  ResultRowStream run(
      JobSettings jobSettings,
      LazilyParsedQuery query,
      List<ParameterValue> parameters,
      StatementCancellation cancellation) {
    return interpret(
        jobSettings,
        cancellation,
        interpreter -> {
          VirtualTable result = interpreter.compile(query.syntax(), parameters);
          return new EncodedResult(result.columns(), result.rows().get());
        });
  }

  /** The only value of a query, or NULL if it has none or several. */
  Value valueOf(
      JobSettings jobSettings,
      LazilyParsedQuery query,
      List<ParameterValue> parameters,
      StatementCancellation cancellation) {
    return interpret(
        jobSettings,
        cancellation,
        interpreter -> {
          List<List<Value>> rows = interpreter.compile(query.syntax(), parameters).rows().get();
          return rows.size() == 1 ? rows.getFirst().getFirst() : Value.NULL;
        });
  }

  /** See {@link QueryInterpreter#arguments}. */
  EvaluatedArguments evaluate(
      JobSettings jobSettings,
      LazilyParsedQuery query,
      List<PgType> types,
      StatementCancellation cancellation) {
    Map<String, String> read = new TreeMap<>();
    onRead = read::putIfAbsent;
    try {
      List<Optional<String>> values =
          interpret(
              jobSettings,
              cancellation,
              interpreter -> interpreter.arguments(query.syntax(), types));
      read.remove(SettingDefinition.JOB_KEY.name());
      return new EvaluatedArguments(
          values,
          Stream.concat(
                  query.tokens().stream().map(token -> token.kind() + ":" + token.value()),
                  read.entrySet().stream().map(Object::toString))
              .collect(Collectors.joining("\0")));
    } finally {
      onRead = (_, _) -> {};
    }
  }

  @Override
  public String user() {
    return settings.actingAs(user).currentName();
  }

  @Override
  public List<String> searchPath() {
    onRead.accept(SettingDefinition.SEARCH_PATH.name(), settings.searchPath().toString());
    return ObjectNames.withOwnSchema(settings.searchPath(), settings.actingAs(user).currentName());
  }

  @Override
  public Map<String, String> settings() {
    Map<String, String> all = settings.all();
    all.forEach(onRead);
    return all;
  }

  @Override
  public boolean hasSetting(String name) {
    return settings.has(name);
  }

  @Override
  public String setting(String name) {
    SettingDefinition setting = SettingDefinition.named(name);
    onRead.accept(setting.name(), settings.get(setting));
    return settings.get(setting);
  }

  @Override
  public void set(String name, String value, boolean local) {
    setter.accept(new SqlStatement.SetSetting("", name, value, local));
  }

  @Override
  public SessionDirectory directory() {
    return directory;
  }

  private <T> T interpret(
      JobSettings jobSettings,
      StatementCancellation cancellation,
      Function<QueryInterpreter, T> work) {
    var session =
        new BindingEnvironment(
            TableLookup.of(List.of()),
            List.of(),
            jobSettings
                .moment()
                .map(StepMoment::clock)
                .or(settings::transactionStart)
                .orElseGet(Instant::now),
            settings.actingAs(user).currentName());
    return executor.withListing(
        jobSettings,
        cancellation,
        listing ->
            work.apply(
                new QueryInterpreter(new PgCatalogDatabase(listing, Optional.of(this)), session)));
  }

  /** The whole result is encoded at once, so that its session is charged for just what it keeps. */
  private static final class EncodedResult implements ResultRowStream {
    private final List<ResultColumn> columns;
    private final Deque<EncodedResultRows> pages = new ArrayDeque<>();
    private final long bytes;

    EncodedResult(List<ResultColumn> columns, List<List<Value>> rows) {
      this.columns = columns;
      RowPageCodec.encode(fields(), rows, new ResultRowFormat.Values(SqlTimeZone.current().name()))
          .forEach(pages::add);
      bytes = pages.stream().mapToLong(page -> page.values().shared().length).sum();
    }

    @Override
    public List<Field> fields() {
      return columns.stream().map(ResultColumn::field).toList();
    }

    @Override
    public List<ResultColumn> columns() {
      return columns;
    }

    @Override
    public Optional<EncodedResultRows> next() {
      return Optional.ofNullable(pages.poll());
    }

    @Override
    public long bufferBytes() {
      return bytes;
    }

    @Override
    public void close() {}
  }
}
