package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.lexer.PasswordHashing;
import io.stowage.sql.pgcatalog.SessionDirectory;
import io.stowage.sql.statement.ConnectionCommand;
import io.stowage.sql.statement.LazilyParsedQuery;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * The server side of one client connection. Its calls block, and must come from one thread at a
 * time, which must not be interrupted. {@link #cancel} and {@link #close} may be called from any
 * other thread.
 */
public final class ClientSession implements AutoCloseable {
  private final UserIdentity user;
  private final StatementExecutor executor;
  private final SessionSettings settings = new SessionSettings();
  private final TransactionBlock transaction;
  private final SessionNameResolver names;
  private final OpenStatements openStatements = new OpenStatements();
  private final PgCatalogQueries catalogQueries;

  /**
   * How long the latest text took to parse. The first statement that runs after it counts this as
   * planning time.
   */
  private Duration parsing = Duration.ZERO;

  public ClientSession(UserIdentity user, StatementExecutor executor) {
    this.user = user;
    this.executor = executor;
    catalogQueries = new PgCatalogQueries(user, settings, executor);
    this.transaction = new TransactionBlock(user, executor, settings);
    this.names = new SessionNameResolver(executor);
  }

  public String user() {
    return user.name();
  }

  public SqlTimeZone timeZone() {
    return settings.timeZone();
  }

  /** As SET does, for the settings that a client sends when it connects. */
  public void set(String name, String value) {
    settings.setAtLogin(name, value);
  }

  /** Lets this session's queries know of the others, by functions such as pg_cancel_backend. */
  public void join(SessionDirectory directory) {
    catalogQueries.join(directory);
  }

  /** The settings that a client expects to be told of, at the start and whenever they change. */
  public Map<String, String> reportedSettings() {
    return settings.reported();
  }

  /** Whether a BEGIN has not been ended. */
  public boolean inTransaction() {
    return transaction.isOpen();
  }

  /** Whether the transaction has had an error, and now accepts nothing but a rollback. */
  public boolean inFailedTransaction() {
    return transaction.hasFailed();
  }

  /** Says that the client has been sent an error, which fails its transaction as in PostgreSQL. */
  public void noteError() {
    transaction.fail();
  }

  /** Runs the statements of one message, as one transaction where that is needed and safe. */
  public <E extends Exception> void runMessage(
      List<SqlStatement> statements, MessageResponder<E> responder) throws E {
    new MessageRunner<>(this, transaction, settings, responder).run(statements);
  }

  /**
   * Parses a text into one or more statements. A text that does not parse is recorded as a failed
   * job.
   */
  public List<SqlStatement> parse(String text) {
    try {
      long start = System.nanoTime();
      List<SqlStatement> statements = timeZone().apply(() -> StatementParser.parseLazily(text));
      if (!(isOneWrite(statements) && executor.isCrowded() && !PasswordHashing.mayBeIn(text))) {
        statements.forEach(StatementParser::check);
      }
      parsing = Duration.ofNanos(System.nanoTime() - start);
      return statements;
    } catch (StowageException e) {
      executor.recordFailure(settings.take(user, true), PasswordHashing.cutFrom(text), e);
      transaction.fail();
      throw e;
    }
  }

  /**
   * Whether a text is one write, after any SETs. Under overload such a text is not fully parsed
   * before admission, since parsing is most of the cost of a refusal. If its query turns out to be
   * invalid, only settings have been changed by the time its job fails.
   */
  private static boolean isOneWrite(List<SqlStatement> statements) {
    return statements.getLast().writes().isPresent()
        && statements.subList(0, statements.size() - 1).stream()
            .allMatch(SqlStatement.SetSetting.class::isInstance);
  }

  /**
   * The types of a statement's parameters, and the fields of its {@link StatementReply.Rows}. This
   * binds a SELECT, as executing it does again: where both are wanted at once, take the fields from
   * the reply.
   */
  public StatementDescription describe(SqlStatement statement, List<Optional<DataType>> declared) {
    transaction.requireAccepted(statement);
    if (statement instanceof SqlStatement.ShowSetting show) {
      return StatementDescription.ofResult(SessionSettings.fields(show));
    }
    Optional<LazilyParsedQuery> ofCatalogs = PgCatalogQueries.queryOf(statement);
    if (ofCatalogs.isPresent()) {
      return timeZone()
          .apply(
              () ->
                  cancellable(
                      cancellation ->
                          catalogQueries.describe(
                              settingsInScope(), ofCatalogs.get(), declared, cancellation)));
    }
    try {
      var resolved = resolve(statement, settings.take(user, false));
      return timeZone()
          .apply(
              () ->
                  cancellable(
                      _ -> executor.describe(resolved.settings(), resolved.statement(), declared)));
    } catch (StowageException e) {
      if (StatementRequest.isJob(statement) && e.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
        executor.recordFailure(settings.take(user, true), statement.text(), e);
      }
      throw e;
    }
  }

  /** Runs a statement. After a reply with rows, {@link CommandTag#of} gives the tag. */
  public StatementReply execute(SqlStatement statement, List<ParameterValue> parameters) {
    transaction.requireAccepted(statement);
    try {
      return timeZone().apply(() -> dispatch(statement, parameters));
    } catch (RuntimeException e) {
      transaction.fail();
      throw e;
    }
  }

  private StatementReply dispatch(SqlStatement statement, List<ParameterValue> parameters) {
    switch (statement) {
      case SqlStatement.SetSetting set -> settings.set(set.name(), set.value(), set.local());
      case SqlStatement.ResetSetting reset -> settings.reset(reset.name());
      case SqlStatement.Begin _ -> transaction.begin();
      case SqlStatement.Commit _ -> {
        if (transaction.hasFailed()) {
          return dispatch(new SqlStatement.Rollback(statement.text()), parameters);
        }
        commit();
      }
      case SqlStatement.Savepoint savepoint -> transaction.apply(savepoint);
      case SqlStatement.Rollback _ -> transaction.rollBack();
      case SqlStatement.OnConnection(String _, ConnectionCommand.DiscardAll _) -> {
        settings.reset(Optional.empty());
        names.dropTemporaryTables();
      }
      case SqlStatement.OnConnection(String _, ConnectionCommand.DiscardTemporary _) -> {
        if (transaction.isOpen()) {
          throw new StowageException(
              SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD TEMP cannot run inside a transaction");
        }
        names.dropTemporaryTables();
      }
      // Prepared statements and cursors are kept by the gateway, which works on them itself.
      case SqlStatement.OnConnection _, SqlStatement.Empty _ -> {}
      case SqlStatement.ShowSetting show -> {
        return new StatementReply.Rows(settings.show(show));
      }
      case SqlStatement.Planned _,
          SqlStatement.Truncate _,
          SqlStatement.Explain _,
          SqlStatement.CreateTable _,
          SqlStatement.CreateTableFrom _,
          SqlStatement.CopyIn _,
          SqlStatement.DropTable _,
          SqlStatement.CreateView _,
          SqlStatement.ChangeSchema _,
          SqlStatement.Administer _,
          SqlStatement.CompactTable _,
          SqlStatement.ReplaceSubpartition _,
          SqlStatement.SplitLargePartitions _,
          SqlStatement.AlterColumns _,
          SqlStatement.ChangeSecondLayout _,
          SqlStatement.SplitPartition _ -> {
        return transaction.run(requestFor(statement, parameters), this::submit);
      }
    }
    return new StatementReply.Done(CommandTag.of(statement, 0));
  }

  /** The texts of the values in a select list without FROM, such as the arguments of EXECUTE. */
  public List<Optional<String>> evaluate(LazilyParsedQuery selectList) {
    return timeZone()
        .apply(
            () ->
                cancellable(
                    cancellation ->
                        catalogQueries.evaluate(settingsInScope(), selectList, cancellation)));
  }

  /**
   * The id in {@code system.jobs} of the latest statement, if it is a job and is recorded. Any
   * thread may ask.
   */
  public OptionalLong latestJobId() {
    return openStatements.latestJobId();
  }

  /** Cancels the statement that is running, if one is. It may succeed all the same. */
  public void cancel() {
    openStatements.cancel();
  }

  /**
   * Says that the client has gone. A running job is cancelled unless it has a key, and open results
   * and sinks are closed, which may block.
   */
  @Override
  public void close() {
    transaction.noteClientGone();
    openStatements.close();
    transaction.abandon();
    names.shutDown();
  }

  private StatementRequest requestFor(SqlStatement statement, List<ParameterValue> parameters) {
    JobSettings own =
        settings.take(
            user,
            PgCatalogQueries.queryOf(statement).isEmpty() && StatementRequest.isJob(statement));
    Duration parsed = parsing;
    parsing = Duration.ZERO;
    try {
      var resolved = resolve(statement, own);
      return new StatementRequest(resolved.settings(), resolved.statement(), parameters, parsed);
    } catch (StowageException e) {
      if (!e.state().leavesOutcomeUnknown()) {
        executor.recordFailure(own, statement.text(), e);
      }
      throw e;
    }
  }

  private SessionNameResolver.ResolvedStatement resolve(SqlStatement statement, JobSettings own) {
    return names.resolve(statement, own, settings.searchPath(), transaction.workspace());
  }

  /** For work that is not the next job, and has no unqualified names. */
  private JobSettings settingsInScope() {
    return settings
        .take(user, false)
        .within(names.scope(transaction.workspace()), NameResolution.PUBLIC);
  }

  void commit() {

    transaction.commit(
        (key, writes) ->
            submit(
                new StatementRequest(
                    settingsInScope().withKey(key),
                    SessionWorkspaces.COMMIT,
                    List.of(new ParameterValue.Untyped(Optional.of(writes))),
                    Duration.ZERO)));
  }

  private StatementReply run(StatementRequest request, StatementCancellation cancellation) {
    PgCatalogQueries.rejectWriteToCatalogs(request.statement());
    return PgCatalogQueries.queryOf(request.statement())
        .<StatementReply>map(
            query ->
                new StatementReply.Rows(
                    catalogQueries.run(
                        request.jobSettings(), query, request.parameters(), cancellation)))
        .orElseGet(() -> executor.execute(request, cancellation));
  }

  /**
   * Does work that is no statement of its own, and that a cancel or a timeout ends all the same.
   */
  private <T> T cancellable(Function<StatementCancellation, T> work) {
    OpenStatements.OpenStatement entry = openStatements.start(false);
    settings.timeout().ifPresent(entry::limitTo);
    try {
      return entry.cancellation().polled(() -> work.apply(entry.cancellation()));
    } finally {
      entry.end();
    }
  }

  private StatementReply submit(StatementRequest request) {
    OpenStatements.OpenStatement entry =
        openStatements.start(request.jobSettings().key().isPresent());
    settings.timeout().ifPresent(entry::limitTo);
    try {
      return switch (run(request, entry.cancellation())) {
        case StatementReply.Done done -> {
          entry.end();
          yield done;
        }
        case StatementReply.Rows(ResultRowStream rows) ->
            new StatementReply.Rows(CancellableRowStream.of(rows, entry));
        case StatementReply.CopyOut(ResultRowStream rows) ->
            new StatementReply.CopyOut(CancellableRowStream.of(rows, entry));
        case StatementReply.CopyIn(int columns, CopyInSink sink) ->
            new StatementReply.CopyIn(columns, CancellableCopyInSink.of(sink, entry));
      };
    } catch (RuntimeException e) {
      entry.end();
      throw e;
    }
  }
}
