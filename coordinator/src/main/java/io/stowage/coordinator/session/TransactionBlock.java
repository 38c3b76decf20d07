package io.stowage.coordinator.session;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.SessionScope;
import io.stowage.sql.statement.SqlStatement;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A session's transaction. Its first write opens a workspace in the catalog, where all its writes
 * stay private until COMMIT publishes them together.
 *
 * <p>A job key must have one outcome, and a write that is confirmed under a key must never be lost.
 * So a key never names a private write:
 *
 * <pre>
 * SET job_key = 'k'; BEGIN; INSERT; INSERT; COMMIT    k names the COMMIT
 * BEGIN; INSERT; SET job_key = 'k'; INSERT; COMMIT    k names the COMMIT
 * BEGIN; SET job_key = 'k'; INSERT; COMMIT            k names the INSERT, which is published at once
 * </pre>
 *
 * The last form is what drivers that begin transactions by themselves make of an ordinary keyed
 * job, which must survive a lost connection. A ROLLBACK after it is an error, as it is after any
 * other statement that was published at once, such as CREATE USER.
 */
final class TransactionBlock {

  private enum State {
    NONE,
    /** The statements of one message, which end with it. */
    IMPLICIT,
    OPEN,
    /** An error has occurred, and nothing but a rollback is accepted. */
    FAILED
  }

  private final UserIdentity user;
  private final StatementExecutor executor;
  private final SessionSettings settings;
  private final WorkspaceSlot workspace;

  private State state = State.NONE;
  private TransactionChanges changes = new TransactionChanges();
  private Optional<String> key = Optional.empty();

  /** Tells this transaction from another that is sent under the same key. */
  private Hasher privateWrites = Hashing.sha256().newHasher();

  /** Whether the key has been committed before, so that the writes are only acknowledged. */
  private boolean isRepeat;

  private volatile boolean isClientGone;

  TransactionBlock(UserIdentity user, StatementExecutor executor, SessionSettings settings) {
    this.user = user;
    this.executor = executor;
    this.settings = settings;
    this.workspace = new WorkspaceSlot(executor);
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

  /** The number of its workspace, or 0 if it has none. */
  long workspace() {
    return workspace.number();
  }

  void begin() {
    if (state == State.NONE) {
      key = canBePrivate() ? settings.takeKey() : Optional.empty();
      settings.beginTransaction();
    }
    state = State.OPEN;
  }

  void beginImplicitly() {
    if (state == State.NONE && canBePrivate()) {
      settings.beginTransaction();
      state = State.IMPLICIT;
    }
  }

  /** Notes that the client has been sent an error. */
  void fail() {
    if (state == State.IMPLICIT) {
      rollBack();
    } else if (state == State.OPEN) {
      state = State.FAILED;
    }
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
      throw new StowageException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** Runs a statement, and keeps what it writes private if it can. */
  StatementReply run(StatementRequest request, Function<StatementRequest, StatementReply> job) {
    if (!isOpen()) {
      return job.apply(request);
    }
    if (request.statement() instanceof SqlStatement.WriteToIceberg
        && key.isPresent()
        && request.jobSettings().key().isEmpty()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a write to Iceberg is published at once, and so would be repeated with its transaction; SET a job_key of its own just before it");
    }
    boolean standsAlone =
        request.jobSettings().key().isPresent() && key.isEmpty() && workspace.number() == 0;
    boolean isPrivate = !request.statement().changes().isEmpty() && !standsAlone && canBePrivate();
    if (isPrivate) {
      request.jobSettings().key().ifPresent(this::adopt);
      privateWrites.putUnencodedChars(JobSubmissionCodec.identityOf(request));
    }
    try {
      return isPrivate
          ? runPrivately(request, job)
          : changes.runPublished(request.statement(), () -> job.apply(request));
    } catch (StowageException e) {
      // An earlier sending may have been committed just now, and have made this statement fail.
      if (settlesKey(e) && becomesRepeat() && isPrivate) {
        return SkippedWrite.replyTo(request);
      }
      throw e;
    }
  }

  private StatementReply runPrivately(
      StatementRequest request, Function<StatementRequest, StatementReply> job) {
    if (isRepeat || (workspace.number() == 0 && becomesRepeat())) {
      return SkippedWrite.replyTo(request);
    }
    workspace.open();
    JobSettings own = request.jobSettings();
    SessionScope scope = new SessionScope(own.scope().temporary(), workspace.number());
    StatementRequest enlisted =
        request.with(own.withKey(Optional.empty()).within(scope, own.resolution()));
    return changes.runPrivately(() -> job.apply(enlisted));
  }

  /**
   * Records an error under the transaction's key if the client will take it for the key's outcome.
   * One that a savepoint can recover from is no outcome.
   */
  private boolean settlesKey(StowageException error) {
    if (key.isEmpty() || isClientGone || error.state().leavesOutcomeUnknown()) {
      return false;
    }
    if (!changes.hasSavepoints()) {
      executor
          .workspaces()
          .orElseThrow()
          .recordFailedCommit(settings.take(user, false).withKey(key), error);
    }
    return true;
  }

  /**
   * Publishes the private writes, if there are any, and ends the transaction whatever comes of it.
   *
   * @param job runs the COMMIT as a job under a key, with a digest of the writes
   */
  void commit(BiConsumer<Optional<String>, String> job) {
    boolean committed = false;
    try {
      if (workspace.number() != 0 || isRepeat) {
        Optional<String> own = key.or(settings::takeKey);
        workspace.closeBy(() -> job.accept(own, privateWrites.hash().toString()));
      }
      committed = true;
    } finally {
      end(committed);
    }
  }

  void rollBack() {
    Optional<String> change = changes.firstPublished();
    workspace.close();
    end(false);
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
    changes.apply(statement);
    state = State.OPEN;
  }

  /**
   * From now on no client sees an error, so none is the outcome of a key. Any thread may call this.
   */
  void noteClientGone() {
    isClientGone = true;
  }

  /** Rolls back because the client has gone. Any thread may call this. */
  void abandon() {
    workspace.shutDown();
  }

  private void adopt(String other) {
    if (key.isPresent()) {
      throw new StowageException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "this transaction is published as one job, and has the key \"%s\" already; COMMIT before setting another"
              .formatted(key.get()));
    }
    key = Optional.of(other);
  }

  private boolean becomesRepeat() {
    isRepeat =
        key.filter(own -> executor.workspaces().orElseThrow().hasSucceeded(user, own)).isPresent();
    if (isRepeat) {
      workspace.close();
    }
    return isRepeat;
  }

  /** Until an upgrade is finalized, every statement is published when it returns. */
  private boolean canBePrivate() {
    return executor.workspaces().isPresent();
  }

  private void end(boolean committed) {
    settings.endTransaction(committed);
    state = State.NONE;
    changes = new TransactionChanges();
    key = Optional.empty();
    privateWrites = Hashing.sha256().newHasher();
    isRepeat = false;
  }
}
