package io.stowage.coordinator.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.lexer.PasswordHashing;
import io.stowage.sql.pgcatalog.SessionDirectory;
import io.stowage.sql.pgtype.PgType;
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

  private final PgCatalogQueries catalogQueries;
  private final KeyOutcomes outcomes;
  private final KeyedBatch batch;
  private final CancellableWork cancellable;
  private final SessionParser parser;
  private final SessionBinder binder;
  private final SessionStateCharge stateCharge;
  private final SessionErrors errors;
  private final SessionJobRunner jobs;
  private final SessionStatementRunner statements;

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
        new TransactionBlock(
            user,
            executor,
            settings,
            names,
            outcomes,
            this::submit,
            new HeldRows.Session(executor, cancellable, this::hasRoom));
    this.errors = new SessionErrors(user, executor, settings, transaction, batch, outcomes);
    this.jobs =
        new SessionJobRunner(user, executor, settings, catalogQueries, openStatements, errors);
    this.stateCharge = new SessionStateCharge(settings, transaction);
    this.binder =
        new SessionBinder(
            user, executor, settings, names, transaction, catalogQueries, cancellable);
    this.statements =
        new SessionStatementRunner(binder, batch, outcomes, parser, errors, stateCharge);
  }

  public String user() {
    return user.name();
  }

  /** The right to read on in the result of the statement that has just run. */
  public ResultPermit permitForLatestResult() {
    return new ResultPermit(executor, settings.actingAs(user), openStatements.latestRecordId());
  }

  public SqlTimeZone timeZone() {
    return settings.timeZone();
  }

  /** As SET does, for the settings that a client sends when it connects. */
  public void set(String name, String value) {
    statements.requireRole(name, value);
    settings.setAtLogin(name, value);
  }

  /**
   * {@code account} is told what {@link #stateBytes} is about to grow to, and throws if there is no
   * room.
   */
  public void chargeStateTo(LongConsumer account) {
    stateCharge.chargeTo(account);
  }

  /** About the memory that its settings, savepoints and held rows take. */
  public long stateBytes() {
    return stateCharge.bytes();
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

  /** Whether the transaction has INSERTs that were answered, and have yet to be written. */
  public boolean holdsRows() {
    return transaction.holdsRows();
  }

  /** Throws if the transaction has failed, unless the statement ends or repairs it. */
  public void requireAccepted(SqlStatement statement) {
    errors.noteNext(statement);
    transaction.requireAccepted(statement);
  }

  /** What the latest statement has to tell beside its reply. It is told only once. */
  public List<String> takeNotices() {
    return jobs.takeNotices();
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
    return errors.settle(error);
  }

  /**
   * Starts a message or continues one: until it ends, settings can be undone and time stands still.
   */
  public void beginMessage() {
    errors.noteNewMessage();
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
            || ((batch.expectsKey() || settings.isRepeatableRead())
                && ImplicitTransactionRule.isQuery(statement)))
        && !isLast.getAsBoolean()) {
      transaction.beginImplicitly();
    }
    runsAsMessage =
        statement.isCompound() && !hasHadStep && !transaction.isOpen() && !batch.expectsKey();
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
      batch.endPartUnlessIn(transaction);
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

  /** Runs the statements of one message, as one transaction where that is needed and safe. */
  public <E extends Exception> void runMessage(
      List<SqlStatement> statements, MessageResponder<E> responder) throws E {
    batch.endPartUnlessIn(transaction);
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
      throw errors.failBeforeRunning(PasswordHashing.cutFrom(text), e);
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
          ? errors.failBeforeRunning(statement.text(), e)
          : errors.failTransaction(e);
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
    return settling(statement, () -> statements.run(statement, parameters, origin));
  }

  /**
   * Runs one or more of these executions from the start as one job, and gives their tags. An error
   * is that of the first. There must be a transaction, and {@link GatheredWriteQuery#accepts} must
   * hold.
   */
  public List<CommandTag> executeSome(
      SqlStatement write, List<List<ParameterValue>> executions, ParameterOrigin origin) {
    return settling(write, () -> statements.runSome(write, executions, origin));
  }

  private <T> T settling(SqlStatement statement, Supplier<T> run) {
    errors.noteKeyUnused();
    try {
      transaction.requireAccepted(statement);
      return timeZone().apply(run);
    } catch (StowageException e) {
      throw errors.settleAfterRun(e);
    }
  }

  /** Does work that a statement needs before it can run. An error counts as that statement's. */
  public <T> T onBehalfOf(SqlStatement statement, Supplier<T> work) {
    try {
      return work.get();
    } catch (StowageException e) {
      throw isJob(statement) && !errors.isSettled(e)
          ? errors.failBeforeRunning(statement.text(), e)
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

  private boolean hasRoom() {
    return stateCharge.hasRoom();
  }

  private StatementReply submit(StatementRequest request) {
    return jobs.submit(request);
  }

  private void set(SqlStatement.SetSetting setting) {
    statements.set(setting);
  }
}
