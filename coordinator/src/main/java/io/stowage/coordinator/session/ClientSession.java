package io.stowage.coordinator.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.KeyMismatchException;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.analyzer.BindingEnvironment;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.lexer.PasswordHashing;
import io.stowage.sql.pgcatalog.SessionDirectory;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.statement.ConnectionCommand;
import io.stowage.sql.statement.LazilyParsedQuery;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The server side of one client connection. Its calls block, and must come from one thread at a
 * time, which must not be interrupted. {@link #cancel} and {@link #close} may be called from any
 * other thread.
 *
 * <p>Every error must pass {@link #settle} before the client is sent it. Those that these methods
 * throw have passed already, and pass again unchanged.
 */
public final class ClientSession implements AutoCloseable {
  private final UserIdentity user;
  private final StatementExecutor executor;
  private final SessionSettings settings;
  private final TransactionBlock transaction;
  private final SessionNameResolver names;
  private final OpenStatements openStatements = new OpenStatements();
  private List<String> notices = List.of();
  private LongConsumer stateAccount = _ -> {};
  private final PgCatalogQueries catalogQueries;
  private final KeyOutcomes outcomes;
  private final KeyedBatch batch;
  private final CancellableWork cancellable;
  private final SessionParser parser;
  private final SessionBinder binder;
  private final StatementRequestBuilder requests;

  /** A statement that has taken a job key. Its text is empty if it stands for a transaction. */
  private record KeyedStatement(String key, Optional<String> text, Supplier<OptionalLong> job) {}

  /** The running statement, if it has a key of its own. */
  private Optional<KeyedStatement> keyed = Optional.empty();

  private @Nullable StowageException latestSettled;

  /** Whether the present statement only ends or reads something that the gateway keeps. */
  private boolean isOnWayToNoJob;

  /** Whether a statement of the extended protocol has run since the last Sync. */
  private boolean hasHadStep;

  /** Whether the next statement is all of its message, and may run again as such a message does. */
  private boolean runsAsMessage;

  public ClientSession(UserIdentity user, StatementExecutor executor) {
    this.user = user;
    this.executor = executor;
    settings = new SessionSettings(() -> executor.searchPathOf(user));
    catalogQueries = new PgCatalogQueries(user, settings, this::set, executor);
    this.names = new SessionNameResolver(executor);
    this.cancellable = new CancellableWork(openStatements, settings);
    this.parser = new SessionParser(user, executor, settings, cancellable);
    this.outcomes = new KeyOutcomes(user, executor, settings, cancellable);
    this.batch = new KeyedBatch(settings, outcomes);
    this.transaction =
        new TransactionBlock(user, executor, settings, names, outcomes, this::submit);
    this.binder =
        new SessionBinder(
            user, executor, settings, names, transaction, catalogQueries, cancellable);
    this.requests = new StatementRequestBuilder(binder, settings, names, transaction, outcomes);
  }

  public String user() {
    return user.name();
  }

  /** The right to read on in the result of the statement that has just run. */
  public ResultPermit permitForLatestResult() {
    return new ResultPermit(executor, settings.actingAs(user), latestJobId());
  }

  public SqlTimeZone timeZone() {
    return settings.timeZone();
  }

  /** As SET does, for the settings that a client sends when it connects. */
  public void set(String name, String value) {
    requireRole(name, value);
    settings.setAtLogin(name, value);
  }

  /**
   * {@code account} is told what {@link #stateBytes} is about to grow to, and throws if there is no
   * room.
   */
  public void chargeStateTo(LongConsumer account) {
    stateAccount = account;
    settings.beforeGrowing(this::requireRoom);
  }

  /** About the memory that its settings and savepoints take. */
  public long stateBytes() {
    return settings.bytes() + transaction.savepointBytes();
  }

  private void requireRoom(long growth) {
    stateAccount.accept(stateBytes() + growth);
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

  /** Throws if the transaction has failed, unless the statement ends or repairs it. */
  public void requireAccepted(SqlStatement statement) {
    isOnWayToNoJob =
        statement instanceof SqlStatement.OnConnection(String _, ConnectionCommand command)
            && (command instanceof ConnectionCommand.Deallocate
                || command instanceof ConnectionCommand.Close
                || command instanceof ConnectionCommand.Fetch);
    transaction.requireAccepted(statement);
  }

  /** What the latest statement has to tell beside its reply. It is told only once. */
  public List<String> takeNotices() {
    List<String> taken = notices;
    notices = List.of();
    return taken;
  }

  /** The schemas in which unqualified names are looked for. */
  public List<String> searchPath() {
    return settings.searchPath();
  }

  /** The statement with the schemas that its unqualified names mean now. */
  public SqlStatement withNamesResolved(SqlStatement statement) {
    return timeZone().apply(() -> binder.resolve(statement, Map.of()).statement());
  }

  /** How long the client may stay silent now. */
  public Optional<Duration> idleLimit() {
    return settings
        .limit(SettingDefinition.IDLE_TIMEOUT)
        .filter(_ -> transaction.isOpen() && !transaction.isImplicit());
  }

  /** A number for a new cursor, which is greater than those of all before it. */
  public long nextPosition() {
    return transaction.nextPosition();
  }

  /** After each rollback, the listener is given the last position that has not been undone. */
  public void onRollback(LongConsumer listener) {
    transaction.onRollback(listener);
  }

  /**
   * Fails the transaction as in PostgreSQL, and settles any job key that the error concerns.
   * Returns what the client is to be told: see {@link KeyOutcomes}.
   */
  public StowageException settle(StowageException error) {
    if (error.equals(latestSettled)) {
      return error;
    }
    takeKeyFor(Optional.empty());
    StowageException told =
        keyed
            .filter(own -> !isOutcomeOf(own, error))
            .map(own -> outcomes.settle(own.key(), own.text(), error))
            .orElse(error);
    keyed = Optional.empty();
    return failTransaction(told);
  }

  /**
   * Starts a message or continues one: until it ends, settings can be undone and time stands still.
   */
  public void beginMessage() {
    isOnWayToNoJob = false;
    settings.beginTransaction();
  }

  /**
   * Says that a statement is about to be described or bound, which may continue a keyed batch.
   * {@code upcoming} is as for {@link #beginStep}.
   */
  public void expect(SqlStatement statement, Supplier<List<SqlStatement>> upcoming) {
    if (!transaction.isOpen() && ImplicitTransactionRule.mayWrite(statement)) {
      batch.expect(
          statement,
          () ->
              ImplicitTransactionRule.firstKeyOf(
                      ImplicitTransactionRule.firstTransaction(upcoming.get()))
                  .isPresent());
    }
  }

  /**
   * Says that a statement of the extended protocol is about to run.
   *
   * @param isLast tells whether nothing else will run before the Sync. It is asked only if that
   *     matters.
   * @param upcoming likewise, gives at least the SETs, COMMITs and ROLLBACKs before the Sync
   */
  public void beginStep(
      SqlStatement statement, BooleanSupplier isLast, Supplier<List<SqlStatement>> upcoming) {
    expect(statement, upcoming);
    expectQuery(statement, isLast);
    if (ImplicitTransactionRule.mayWrite(statement)) {
      batch.noteStep(statement);
    }
    if (!transaction.isOpen()
        && (ImplicitTransactionRule.mayWrite(statement)
            || (batch.expectsKey() && ImplicitTransactionRule.isQuery(statement)))
        && !isLast.getAsBoolean()) {
      transaction.beginImplicitly();
    }
    runsAsMessage =
        statement instanceof SqlStatement.Several
            && !hasHadStep
            && !transaction.isOpen()
            && !batch.expectsKey();
    hasHadStep = true;
    transaction.noteStep();
    if (transaction.needsKey()
        && (ImplicitTransactionRule.mayWrite(statement)
            || ImplicitTransactionRule.isQuery(statement))) {
      ImplicitTransactionRule.firstKeyOf(ImplicitTransactionRule.firstTransaction(upcoming.get()))
          .ifPresent(transaction::expectKey);
    }
  }

  /**
   * What the client is to be told in place of a settled error, for which this statement is skipped.
   * If it sets a key that has been committed, the error is only that of a repeat.
   */
  public StowageException skip(SqlStatement statement, StowageException error) {
    return ImplicitTransactionRule.keySetBy(statement)
        .map(key -> transaction.learnOfKey(key, error))
        .orElse(error);
  }

  /** What the client is to be told in place of a refusal that came before it could set a key. */
  public StowageException refuse(String key, StowageException refusal) {
    return outcomes.unlessTaken(key, refusal);
  }

  /**
   * Ends a message, or the messages before a Sync, and commits them unless they are within a BEGIN.
   */
  public void endMessage() {
    hasHadStep = false;
    runsAsMessage = false;
    try {
      transaction.endMessage();
    } catch (StowageException e) {
      throw settle(e);
    } finally {
      endPart();
    }
  }

  /**
   * Only a query that ends its transaction gets a key of its own, lest a write be stored under it.
   */
  @CanIgnoreReturnValue
  boolean expectQuery(SqlStatement statement, BooleanSupplier isLast) {
    return !transaction.isOpen()
        && statement instanceof SqlStatement.Select query
        && batch.expectQuery(query, isLast);
  }

  boolean expectsKey() {
    return batch.expectsKey();
  }

  private void endPart() {
    if (!transaction.isOpen()) {
      batch.endPart();
    }
  }

  /** Runs the statements of one message, as one transaction where that is needed and safe. */
  public <E extends Exception> void runMessage(
      List<SqlStatement> statements, MessageResponder<E> responder) throws E {
    endPart();
    new MessageRunner<>(this, transaction, settings, responder).run(statements);
  }

  /**
   * Runs a message of one statement, which takes no input. Its rows are left for the caller to
   * read, and all else that it does has been committed.
   */
  public StatementReply runAsMessage(SqlStatement statement, List<ParameterValue> parameters) {
    var responder = new ReplyKeepingResponder(own -> execute(own, parameters));
    runMessage(List.of(statement), responder);
    return responder.reply();
  }

  /**
   * Parses a text into one or more statements. A text that does not parse is recorded as a failed
   * job.
   */
  public List<SqlStatement> parse(String text) {
    try {
      return parser.parse(text);
    } catch (StowageException e) {
      throw failBeforeRunning(PasswordHashing.cutFrom(text), e);
    }
  }

  /**
   * The types of a statement's parameters, and the fields of its {@link StatementReply.Rows}. This
   * binds a SELECT, as executing it does again: where both are wanted at once, take the fields from
   * the reply.
   *
   * @param infersTypes whether the caller needs the types of parameters that it has not declared
   */
  public StatementDescription describe(
      SqlStatement statement, List<Optional<DataType>> declared, boolean infersTypes) {
    try {
      transaction.requireAccepted(statement);
      boolean borrowsKey = expectQuery(statement, () -> true);
      StatementDescription description =
          binder
              .descriptionOfEarlierSending(statement, infersTypes && !declared.isEmpty())
              .orElseGet(() -> timeZone().apply(() -> binder.bind(statement, declared)));
      if (borrowsKey) {
        batch.endPart();
      }
      return description;
    } catch (StowageException e) {
      if (!infersTypes
          && !transaction.hasFailed()
          && transaction.hasKey()
          && statement instanceof SqlStatement.Planned
          && ImplicitTransactionRule.mayWrite(statement)) {
        // It may be a repeat, whose tables are gone. Running it tells, or else meets the error
        // again.
        return StatementDescription.NOTHING;
      }
      throw isJob(statement) && !transaction.hasFailed()
          ? failBeforeRunning(statement.text(), e)
          : failTransaction(e);
    }
  }

  /** For a caller that needs all of the description. */
  public StatementDescription describe(SqlStatement statement, List<Optional<DataType>> declared) {
    return describe(statement, declared, true);
  }

  /** Runs a statement. After a reply with rows, {@link CommandTag#of} gives the tag. */
  public StatementReply execute(SqlStatement statement, List<ParameterValue> parameters) {
    return execute(statement, parameters, ParameterOrigin.DIRECT);
  }

  /** Likewise, for a prepared statement. */
  public StatementReply execute(
      SqlStatement statement, List<ParameterValue> parameters, ParameterOrigin origin) {
    if (runsAsMessage) {
      runsAsMessage = false;
      return runAsMessage(statement, parameters);
    }
    keyed = Optional.empty();
    try {
      transaction.requireAccepted(statement);
      return timeZone().apply(() -> dispatch(statement, parameters, origin));
    } catch (StowageException e) {
      // A key that waits for the next job is not used up by an error of anything else.
      throw keyed.isPresent() ? settle(e) : failTransaction(e);
    }
  }

  private StatementReply dispatch(
      SqlStatement statement, List<ParameterValue> parameters, ParameterOrigin origin) {
    switch (statement) {
      case SqlStatement.SetSetting set -> set(set);
      case SqlStatement.ResetSetting reset -> {
        if (reset.name().isEmpty() && transaction.isOpen() && !batch.hasLentKey()) {
          // A key names the whole transaction, though no job may have taken it yet.
          transaction.takeKeyUnlessStarted();
        }
        if (KeyedBatch.isEndedBy(reset)) {
          batch.end();
        }
        settings.reset(reset.name(), reset.local());
      }
      case SqlStatement.Begin begin -> {
        boolean isNew = !transaction.isOpen() || transaction.isImplicit();
        endPart();
        transaction.begin(begin.modes());
        if (isNew) {
          batch.noteBegin(transaction.upcomingKey(), transaction.needsKey());
          batch.rollbacksBeforePart().ifPresent(transaction::recordRollbackAs);
        }
      }
      case SqlStatement.Commit _ -> {
        if (transaction.hasFailed()) {
          transaction.commitAfterFailure();
          batch.noteRollback(true);
          return new StatementReply.Done(CommandTag.of(new SqlStatement.Rollback(""), 0));
        }
        boolean isWithoutWork = transaction.isWithoutWork();
        transaction.commit();
        batch.noteCommit();
        if (isWithoutWork) {
          batch.noteCommitWithoutWork();
        }
      }
      case SqlStatement.Savepoint savepoint -> {
        if (savepoint.action() == SqlStatement.Savepoint.Action.SET) {
          requireRoom(2L * savepoint.name().length());
        }
        transaction.apply(savepoint);
      }
      case SqlStatement.Rollback _ -> {
        boolean hasFailed = transaction.hasHadError();
        transaction.rollBack();
        batch.noteRollback(hasFailed);
      }
      case SqlStatement.OnConnection(String _, ConnectionCommand.DiscardAll _) -> {
        batch.end();
        settings.reset(Optional.empty(), false);
        settings.reset(Optional.of(SettingDefinition.ROLE.name()), false);
        names.dropTemporaryTables();
      }
      case SqlStatement.OnConnection(String _, ConnectionCommand.DiscardTemporary _) -> {
        if (transaction.isOpen()) {
          throw new StowageException(
              SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD TEMP cannot run inside a transaction");
        }
        names.dropTemporaryTables();
      }

      case SqlStatement.OnConnection(String _, ConnectionCommand.OnlyChecked command) ->
          command.queries().forEach(this::requireNamesOf);
      case SqlStatement.Several several -> {
        transaction.beginImplicitly();
        several.parts().forEach(binder::requireTargetOf);
        several.parts().forEach(part -> dispatch(part, parameters, origin));
      }
      // Prepared statements and cursors are kept by the gateway, which works on them itself.
      case SqlStatement.OnConnection _, SqlStatement.Empty _ -> {}
      case SqlStatement.CallNight night -> {
        return new NightStatement(executor, transaction).run(night);
      }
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
          SqlStatement.Regroup _,
          SqlStatement.AlterColumns _,
          SqlStatement.ChangeIndex _,
          SqlStatement.ChangeSecondLayout _,
          SqlStatement.SplitPartition _ -> {
        if (isWork(statement)) {
          if (!transaction.hasKey()) {
            batch.requireNoUnkeptQuery(statement);
            batch.expectJobWithoutKey(statement, !transaction.isOpen() || transaction.needsKey());
          }
          if (!isJob(statement) && transaction.hasKey()) {
            // It has no job of its own that could keep its rows.
            transaction.beginImplicitly();
          }
          batch.noteJob(statement, transaction.upcomingKey());
          if (transaction.isOpen()) {
            batch.rollbacksBeforePart().ifPresent(transaction::recordRollbackAs);
          }
        }
        transaction.prepareFor(statement);
        StatementRequest request = requestFor(statement, parameters, origin);
        if (!isWork(statement) && (transaction.hasKey() || batch.awaitsWork())) {
          binder.requireNoHiddenWork(request);
        }
        return transaction.run(request);
      }
    }
    return new StatementReply.Done(CommandTag.of(statement, 0));
  }

  /** The first sending of a transaction may have dropped the tables of its repeat. */
  private void requireNamesOf(SqlStatement.Select query) {
    try {
      var _ = binder.bind(query, List.of());
    } catch (StowageException e) {
      // PostgreSQL, too, passes over the tables that the user may not analyze.
      if (e.state() != SqlState.INSUFFICIENT_PRIVILEGE
          && !batch.isRepeating()
          && transaction
              .earlierSending(query)
              .filter(it -> it.job().failure().isEmpty())
              .isEmpty()) {
        throw e;
      }
    }
  }

  /** Does work that a statement needs before it can run. An error counts as that statement's. */
  public <T> T onBehalfOf(SqlStatement statement, Supplier<T> work) {
    try {
      return work.get();
    } catch (StowageException e) {
      throw isJob(statement) && !e.equals(latestSettled)
          ? failBeforeRunning(statement.text(), e)
          : e;
    }
  }

  /** The arguments of an EXECUTE, for parameters of these types. */
  public EvaluatedArguments evaluate(LazilyParsedQuery selectList, List<PgType> types) {
    return timeZone()
        .apply(
            () ->
                cancellable.call(
                    cancellation ->
                        catalogQueries.evaluate(
                            transaction.settingsInScope(), selectList, types, cancellation)));
  }

  /**
   * The id in {@code system.jobs} of the latest statement, if it is a job and is recorded. Any
   * thread may ask.
   */
  public OptionalLong latestJobId() {
    return openStatements.latestJobId();
  }

  /**
   * Says that the client has had all its answers. A cancel request then leaves open results alone.
   */
  public void noteIdle() {
    openStatements.noteIdle();
  }

  /** Cancels the statement that is running, if one is. It may succeed all the same. */
  public void cancel() {
    openStatements.cancel();
  }

  /**
   * Runs a wait for what a statement needs. A cancel or statement_timeout fails its next check for
   * a cancellation.
   */
  public <T> T waiting(Supplier<T> wait) {
    return openStatements.waiting(settings.limit(SettingDefinition.TIMEOUT), wait);
  }

  /**
   * Says that the client has gone. A running job is cancelled unless it has a key, and open results
   * and sinks are closed, which may block.
   */
  @Override
  public void close() {

    outcomes.noteClientGone();
    openStatements.close(
        () -> {
          transaction.abandon();
          names.shutDown();
        });
  }

  static boolean isJob(SqlStatement statement) {
    return PgCatalogQueries.queryOf(statement).isEmpty() && StatementRequest.isJob(statement);
  }

  /** Whether it is a job, or a query that reads other tables beside system tables. */
  static boolean isWork(SqlStatement statement) {
    return isJob(statement)
        || (PgCatalogQueries.queryOf(statement).isEmpty()
            && !StatementRequest.readsOnlySystemTables(statement));
  }

  private StatementRequest requestFor(
      SqlStatement statement, List<ParameterValue> parameters, ParameterOrigin origin) {
    Duration parsed = parser.takeParsingTime();
    try {
      return requests.build(statement, parameters, origin, parsed);
    } catch (StowageException e) {
      throw failBeforeRunning(statement.text(), e);
    }
  }

  /** Records a text that never got as far as being executed, and settles its error. */
  private StowageException failBeforeRunning(String text, StowageException error) {
    takeKeyFor(Optional.of(text));
    if (keyed.isEmpty() && !error.state().leavesOutcomeUnknown()) {
      var _ = executor.recordFailure(settings.forJob(user), text, error);
    }
    return settle(error);
  }

  /** A key that waits for the next job belongs to whatever fails on the way to being that job. */
  private void takeKeyFor(Optional<String> text) {
    if (keyed.isEmpty() && !transaction.isOpen() && (text.isPresent() || !isOnWayToNoJob)) {
      settings.key().ifPresent(batch::start);
      keyed = settings.takeKey().map(key -> new KeyedStatement(key, text, OptionalLong::empty));
    }
  }

  /**
   * Whether the error is already the catalog's answer under the key: the outcome of a job, or 22023
   * because the key has another. An internal error may have struck after the job was published.
   */
  private static boolean isOutcomeOf(KeyedStatement statement, StowageException error) {
    return statement.job().get().isPresent()
        ? error.state() != SqlState.INTERNAL_ERROR
        : error instanceof KeyMismatchException;
  }

  private StowageException failTransaction(StowageException error) {
    StowageException told = error.equals(latestSettled) ? error : transaction.fail(error);
    latestSettled = told;
    batch.noteError(told);
    endPart();
    return told;
  }

  private StatementReply run(StatementRequest request, StatementCancellation cancellation) {
    PgCatalogQueries.rejectWriteToCatalogs(request.statement());
    return PgCatalogQueries.queryOf(request.statement())
        .<StatementReply>map(
            query ->
                new StatementReply.Rows(
                    BindingEnvironment.inStatement(
                        request.statementStart(),
                        user.name(),
                        () ->
                            catalogQueries.run(
                                request.jobSettings(), query, request.parameters(), cancellation))))
        .orElseGet(() -> executor.execute(request, cancellation));
  }

  private StatementReply submit(StatementRequest request) {
    StatementCancellation cancellation = new StatementCancellation();
    Optional<String> text =
        Optional.of(request.statement())
            .filter(own -> !own.equals(SessionWorkspaces.COMMIT))
            .map(SqlStatement::text);
    keyed =
        request.jobSettings().key().map(key -> new KeyedStatement(key, text, cancellation::jobId));
    OpenStatements.OpenStatement entry = openStatements.start(cancellation, keyed.isPresent());
    settings.limit(SettingDefinition.TIMEOUT).ifPresent(entry::limitTo);
    try {
      StatementReply reply = run(request, cancellation);
      notices = cancellation.notices().isEmpty() ? notices : cancellation.notices();
      keyed = keyed.filter(_ -> reply instanceof StatementReply.CopyIn);
      return switch (reply) {
        case StatementReply.Done done -> {
          entry.end();
          yield done;
        }
        case StatementReply.Rows(ResultRowStream rows) ->
            new StatementReply.Rows(CancellableRowStream.of(rows, entry));
        case StatementReply.CopyOut(ResultRowStream rows) ->
            new StatementReply.CopyOut(CancellableRowStream.of(rows, entry));
        case StatementReply.CopyIn(int columns, CopyInSink sink) ->
            new StatementReply.CopyIn(
                columns, CancellableCopyInSink.of(sink, entry, () -> keyed = Optional.empty()));
      };
    } catch (RuntimeException e) {
      entry.end();
      throw e;
    }
  }

  private void set(SqlStatement.SetSetting setting) {
    if (setting.name().equalsIgnoreCase(SettingDefinition.JOB_KEY.name())) {
      batch.noteKey(setting.value(), transaction.isOpen());
    }
    requireRole(setting.name(), setting.value());
    transaction.set(setting);
  }

  /** The catalog checks the membership again for each statement. */
  private void requireRole(String setting, String value) {
    if (setting.equalsIgnoreCase(SettingDefinition.ROLE.name())
        && !value.equals(SettingDefinition.ROLE.initial())) {
      var _ = executor.lastRevocationOf(user.actingAs(Optional.of(value)));
    }
  }
}
