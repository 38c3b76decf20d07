package io.stowage.coordinator.session;

import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The state of a session's transaction, from its start to its COMMIT or its rollback.
 *
 * <p>As in PostgreSQL, every message is within a transaction as far as settings and {@code now()}
 * go. But while the state is NONE, a write is a job by itself and is published when it returns.
 * That is atomic anyway, costs less, and survives a lost connection if it has a key.
 */
final class TransactionBlock {
  private enum State {
    NONE,
    /** The statements of one message, or of those before one Sync, which end with it. */
    IMPLICIT,
    OPEN,
    /** An error has occurred, and nothing but a rollback is accepted. */
    FAILED
  }

  private static final JobFailure REFUSED_RETURN =
      new JobFailure(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the whole transaction was rolled back, because ROLLBACK TO cannot undo a write that has succeeded");

  private final UserIdentity user;
  private final StatementExecutor executor;
  private final SessionSettings settings;
  private final SessionNameResolver names;
  private final KeyOutcomes outcomes;
  private final Function<StatementRequest, StatementReply> job;
  private final HeldRows.Session holder;
  private final WorkspaceSlot workspace;
  private State state = State.NONE;
  private TransactionWrites writes;
  private PostponedUserChanges userChanges = new PostponedUserChanges();

  private boolean hasRun;

  /** Under REPEATABLE READ, the moment of the history at its first query. */
  private Optional<Long> snapshot = Optional.empty();

  /** What the client was told, while the state is FAILED. */
  private Optional<StowageException> failure = Optional.empty();

  /** Whether its client has sent a key, even if that was refused. */
  private boolean isKeySent;

  /** Whether it has started since the last Sync, in the extended protocol. */
  private boolean isInFirstBatch;

  /** Counts what the session has begun, to tell which cursors a rollback undoes. */
  private long position;

  private long positionAtStart;
  private LongConsumer onRollback = _ -> {};

  TransactionBlock(
      UserIdentity user,
      StatementExecutor executor,
      SessionSettings settings,
      SessionNameResolver names,
      KeyOutcomes outcomes,
      Function<StatementRequest, StatementReply> job,
      HeldRows.Session holder) {
    this.user = user;
    this.executor = executor;
    this.settings = settings;
    this.names = names;
    this.outcomes = outcomes;
    this.job = job;
    this.holder = holder;
    this.workspace = new WorkspaceSlot(executor);
    this.writes = new TransactionWrites(outcomes, workspace, job, holder);
  }

  boolean isOpen() {
    return state != State.NONE;
  }

  boolean isImplicit() {
    return state == State.IMPLICIT;
  }

  boolean hasFailed() {
    return state == State.FAILED;
  }

  /** Whether an error would be the outcome of its key if it were rolled back now. */
  boolean hasHadError() {
    return hasFailed() || writes.hasRecoverableError() || writes.earlierFailure().isPresent();
  }

  boolean hasKey() {
    return upcomingKey().isPresent();
  }

  /** The key that would name the next job, as its client set it. */
  Optional<String> upcomingKey() {
    return writes.hasStarted() ? writes.givenKey() : settings.key().or(writes::givenKey);
  }

  /** The job of an earlier sending under that key, if this statement may be a repeat. */
  Optional<KeyHolder> earlierSending(SqlStatement next) {
    return writes.earlierSending(upcomingKey(), next);
  }

  /** The number of its workspace, or 0 if it has none. */
  long workspace() {
    return workspace.number();
  }

  long nextPosition() {
    return ++position;
  }

  void onRollback(LongConsumer listener) {
    onRollback = listener;
  }

  /** The session's settings, for work that is not the next job and has no unqualified names. */
  JobSettings settingsInScope() {
    return settings.forJob(user).within(names.scope(workspace()), NameResolution.PUBLIC);
  }

  void begin(String modes) {

    settings.beginTransaction();
    set(new SqlStatement.SetSetting("", SqlStatement.SetSetting.TRANSACTION, modes, true));
    state = State.OPEN;
  }

  /** As in PostgreSQL, a transaction that has begun its work as READ ONLY stays so. */
  void set(SqlStatement.SetSetting set) {
    if (set.name().equalsIgnoreCase(SettingDefinition.JOB_KEY.name()) && !set.value().isEmpty()) {
      requireInTime(set.value());
    }
    boolean wasReadOnly = settings.isReadOnly();
    boolean wasRepeatable = settings.isRepeatableRead();
    settings.set(set.name(), set.value(), set.local());
    if (wasRepeatable != settings.isRepeatableRead()
        && (hasRun
            || snapshot.isPresent()
            || writes.hasStarted()
            || writes.changes().hasSavepoints())) {
      throw new StowageException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "a transaction's isolation level can be changed only before its first query or savepoint");
    }
    if (wasReadOnly
        && !settings.isReadOnly()
        && state == State.OPEN
        && (hasRun || writes.changes().hasSavepoints())) {
      throw new StowageException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "a transaction can be made READ WRITE only before its first query or savepoint");
    }
  }

  /** A key is claimed before the work that it names, so it must arrive no later than that. */
  private void requireInTime(String key) {
    if (!writes.hasStarted()
        || writes.givenKey().equals(Optional.of(key))
        || (isInFirstBatch && userChanges.requests().isEmpty() && writes.adoptLate(key))) {
      return;
    }
    isKeySent = true;
    writes.abandonReplay();
    throw outcomes.unlessTaken(
        key,
        new StowageException(
            SqlState.ACTIVE_SQL_TRANSACTION,
            writes
                .givenKey()
                .map(
                    "this transaction is published as one job, and has the key \"%s\" already; COMMIT before setting another"
                        ::formatted)
                .orElse(
                    "job_key must be set before the first query or write of its transaction; roll back, and set it first")));
  }

  /** The moment that its queries read, if it is REPEATABLE READ. The first call fixes that. */
  Optional<Long> snapshot() {
    if (snapshot.isEmpty() && settings.isRepeatableRead()) {
      snapshot = Optional.of(executor.historySerial());
    }
    return snapshot;
  }

  /** Likewise, but empty before its first query. */
  Optional<Long> snapshotIfFixed() {
    return snapshot;
  }

  /** Says that a statement of the extended protocol is about to run. */
  void noteStep() {
    isInFirstBatch |= !writes.hasStarted();
  }

  /** Has a ROLLBACK recorded as the {@link RolledBackPart} with this number. */
  void recordRollbackAs(int number) {
    writes.recordRollbackAs(number);
  }

  /**
   * Makes it the branch of a night's mend, which COMMIT publishes even if no statement has written.
   */
  void openBranch() {
    if (state != State.OPEN || hasKey() || settings.isReadOnly()) {
      throw new StowageException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "a night is mended between BEGIN and COMMIT, without a job key");
    }
    writes.openBranch();
  }

  /** Whether it is open, and has had no job. */
  boolean isWithoutWork() {
    return isOpen() && !writes.hasStarted();
  }

  boolean needsKey() {
    return isOpen() && !hasFailed() && !hasKey() && !writes.hasStarted();
  }

  void beginImplicitly() {
    settings.beginTransaction();
    if (state == State.NONE) {
      state = State.IMPLICIT;
    }
  }

  /** Gives the transaction a key that a later statement of it is going to set. */
  void expectKey(String key) {
    if (needsKey()) {
      writes.adopt(key);
    }
  }

  /** Commits what a message has done, unless it is within a BEGIN. */
  void endMessage() {
    isInFirstBatch = false;
    writes.noteNoLateKey();
    if (state == State.NONE || state == State.IMPLICIT) {
      commit();
    }
  }

  /** Fails the transaction, and returns what its client is to be told in place of this error. */
  StowageException fail(StowageException error) {
    if (state == State.FAILED) {
      return failureIfUnknown().orElse(error);
    }
    if (isOpen()) {
      takeKeyUnlessStarted();
    }
    StowageException told = writes.settle(error, writes.changes().hasSavepoints());
    if (state == State.OPEN) {
      // An error of its own does not fail a replay, so that its client can go on to the outcome.
      if (!writes.isReplay() || !told.state().leavesOutcomeUnknown()) {
        state = State.FAILED;
        failure = Optional.of(told);
      }
      return told;
    }
    told = namingPublished(told);
    end(false);
    return told;
  }

  private StowageException namingPublished(StowageException told) {
    Optional<String> published = writes.changes().firstPublished();
    // After a definite error the client may send those rows again, which only a key makes safe.
    SqlState code =
        writes.changes().hasPublishedRows()
                && !isKeySent
                && writes.givenKey().isEmpty()
                && !told.state().leavesOutcomeUnknown()
            ? SqlState.STATEMENT_COMPLETION_UNKNOWN
            : told.state();
    return published
        .map(
            change ->
                new StowageException(
                    code,
                    "%s; %s was published when it returned, and stays"
                        .formatted(told.getMessage(), change),
                    told))
        .orElse(told);
  }

  /** Throws if the transaction has failed, unless the statement ends or repairs it. */
  void requireAccepted(SqlStatement statement) {
    boolean repairs =
        statement instanceof SqlStatement.Commit
            || statement instanceof SqlStatement.Rollback
            || statement instanceof SqlStatement.Empty
            || (statement instanceof SqlStatement.Savepoint savepoint
                && savepoint.action() == SqlStatement.Savepoint.Action.ROLL_BACK_TO);
    if (hasFailed() && !repairs) {
      var refusal =
          new StowageException(
              SqlState.IN_FAILED_SQL_TRANSACTION,
              "current transaction is aborted, commands ignored until end of transaction block");
      throw ImplicitTransactionRule.keySetBy(statement)
          .map(key -> learnOfKey(key, refusal))
          .orElse(refusal);
    }
  }

  /** What the client is to be told of an error that kept it from setting this key. */
  StowageException learnOfKey(String key, StowageException error) {
    StowageException told = outcomes.unlessTaken(key, error);
    if (hasFailed() && writes.givenKey().isEmpty() && !told.equals(error)) {
      isKeySent = true;
      failure = Optional.of(told);
    }
    return told;
  }

  /** Runs a statement, and keeps what it writes private if it can. */
  StatementReply run(StatementRequest request) {
    hasRun |= state == State.OPEN;
    if (hasKey() && !ClientSession.isWork(request.statement())) {
      writes.noteQueryOfCatalogs();
    }
    if (userChanges.take(
        request, dropped -> mayDropLater(request, dropped), this::runForOtherUsers)) {
      return writes
          .changes()
          .runPrivately(() -> new StatementReply.Done(CommandTag.of(request.statement(), 0)));
    }
    return isOpen() ? writes.run(request) : job.apply(request);
  }

  /**
   * Tells the catalog of the users whom a statement names, and who have been dropped and created
   * again.
   */
  void prepareFor(SqlStatement statement) {
    for (String name : userChanges.neededBy(statement)) {
      userChanges.replace(name, this::runInScope);
    }
  }

  /** Without any users it only checks the statement, and leaves nothing to roll back. */
  private void runForOtherUsers(StatementRequest request) {
    Supplier<StatementReply> run = () -> job.apply(request.with(settingsInScope()));
    var _ =
        PostponedUserChanges.usersNamedBy(request.statement()).isEmpty()
            ? run.get()
            : writes.changes().runPublished(request.statement(), run);
  }

  private boolean mayDropLater(StatementRequest request, String dropped) {
    boolean isInPrivateMessage =
        isImplicit()
            && writes.givenKey().isEmpty()
            && request.jobSettings().key().isEmpty()
            && workspace() != 0;
    return (isInPrivateMessage || userChanges.hasChanged(dropped)) && mayDrop(dropped);
  }

  private boolean mayDrop(String dropped) {
    return executor.withListing(
        settingsInScope(),
        new StatementCancellation(),
        listing -> UserDropCheck.passes(listing, settings.actingAs(user).currentName(), dropped));
  }

  private void runAfterCommit(StatementRequest change) {
    try {
      runInScope(change);
    } catch (StowageException e) {
      throw partlyPublished(e);
    }
  }

  private void runInScope(StatementRequest change) {
    var _ = job.apply(change.with(settingsInScope()));
  }

  /** A definite error would say that nothing was published. */
  private static StowageException partlyPublished(StowageException error) {
    return new StowageException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "the statements before DROP USER have been published, and a later step failed with %s: %s"
            .formatted(error.state().code(), error.getMessage()),
        error);
  }

  /** See {@link TransactionWrites#replaysDespite}. */
  boolean replaysDespite(SqlStatement write, StowageException error) {
    if (isOpen()) {
      takeKeyUnlessStarted();
    }
    return writes.replaysDespite(write, error);
  }

  /**
   * Publishes the private writes, if there are any, and ends the transaction whatever comes of it.
   */
  void commit() {
    List<StatementRequest> postponed = userChanges.requests();
    boolean committed = false;
    try {
      // Such a user may have come to own something meanwhile.
      userChanges.droppedUsers().forEach(this::mayDrop);
      writes.commit(settingsInScope());
      committed = true;
    } catch (StowageException e) {
      throw namingPublished(e);
    } finally {
      end(committed);
    }
    postponed.forEach(this::runAfterCommit);
  }

  /**
   * Rolls back in place of a COMMIT, which must not hide that another sending may be committed. Nor
   * may it hide a refused ROLLBACK TO: drivers send that by themselves, and pass on neither its
   * error nor the tag of a COMMIT. So that error is the outcome of the key, and a repeat gets it
   * too.
   */
  void commitAfterFailure() {
    Optional<StowageException> unknown = failureIfUnknown();
    boolean wasRefused =
        writes.changes().hasRefusedReturn()
            || writes
                .earlierFailure()
                .map(JobFailure::of)
                .filter(REFUSED_RETURN::equals)
                .isPresent();
    if (wasRefused) {
      writes.replaceRecoverableError(REFUSED_RETURN.toException());
    }
    rollBack();
    if (unknown.isPresent()) {
      throw unknown.get();
    }
    if (wasRefused) {
      throw REFUSED_RETURN.toException();
    }
  }

  void rollBack() {
    Optional<String> change = writes.changes().firstPublished();
    if (!hasHadError()) {
      writes.recordRollback(settingsInScope());
    }
    Optional<StowageException> unknown = writes.giveUp();
    end(false);
    if (unknown.isPresent()) {
      throw unknown.get();
    }
    if (change.isPresent()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "ROLLBACK cannot undo %s, which was published when it returned; the rest was rolled back"
              .formatted(change.get()));
    }
  }

  void apply(SqlStatement.Savepoint statement) {
    if (state == State.NONE || state == State.IMPLICIT) {
      throw new StowageException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "savepoints exist only between BEGIN and COMMIT");
    }
    switch (statement.action()) {
      case SET -> writes.changes().setSavepoint(statement.name(), position, settings.snapshot());
      case RELEASE -> writes.changes().release(statement.name());
      case ROLL_BACK_TO -> {
        TransactionChanges.Savepoint savepoint = writes.changes().returnTo(statement.name());
        settings.returnTo(savepoint.settings());
        onRollback.accept(savepoint.position());
        if (hasFailed()) {
          writes.recover();
        }
      }
    }
    state = State.OPEN;
    failure = Optional.empty();
  }

  /** Rolls back because the client has gone. Any thread may call this. */
  void abandon() {
    workspace.shutDown();
  }

  void takeKeyUnlessStarted() {
    if (!writes.hasStarted()) {
      settings.takeKey().ifPresent(writes::adopt);
    }
  }

  private Optional<StowageException> failureIfUnknown() {
    return failure.filter(
        told ->
            (isKeySent || writes.givenKey().isPresent()) && told.state().leavesOutcomeUnknown());
  }

  private void end(boolean committed) {
    // A key that was set again after the transaction had taken it must not name the next job.
    // One that no work has used lasts like any other SET that is committed.
    boolean lasts = committed && !writes.hasStarted() && userChanges.requests().isEmpty();
    if (!lasts && writes.givenKey().equals(settings.key())) {
      var _ = settings.takeKey();
    }
    workspace.close();
    settings.endTransaction(committed);
    state = State.NONE;
    failure = Optional.empty();
    isKeySent = false;
    userChanges = new PostponedUserChanges();

    hasRun = false;
    snapshot = Optional.empty();
    writes = new TransactionWrites(outcomes, workspace, job, holder);
    if (!committed) {
      onRollback.accept(positionAtStart);
    }
    positionAtStart = position;
  }

  boolean holdsRows() {
    return !writes.held().isEmpty();
  }

  /** Writes the rows of INSERTs that have been answered without a job. */
  void writeHeldRows() {
    if (!hasFailed()) {
      writes.held().endSeries();
    }
  }

  /** About the memory that its savepoints and its held rows take. */
  long bytes() {
    return writes.changes().savepointBytes() + writes.held().bytes();
  }
}
