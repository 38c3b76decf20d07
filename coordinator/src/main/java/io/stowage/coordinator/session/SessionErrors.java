package io.stowage.coordinator.session;

import io.stowage.coordinator.request.KeyMismatchException;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.ConnectionCommand;
import io.stowage.sql.statement.SqlStatement;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides what a session's client is told of an error, and which job key that error uses up. */
final class SessionErrors {
  private final UserIdentity user;
  private final StatementExecutor executor;
  private final SessionSettings settings;
  private final TransactionBlock transaction;
  private final KeyedBatch batch;
  private final KeyOutcomes outcomes;

  /** A statement that has taken a job key. Its text is empty if it stands for a transaction. */
  private record KeyedStatement(String key, Optional<String> text, Supplier<OptionalLong> job) {}

  /** The running statement, if it has a key of its own. */
  private Optional<KeyedStatement> keyed = Optional.empty();

  private @Nullable StowageException latestSettled;

  /** Whether the present statement only ends or reads something that the gateway keeps. */
  private boolean isOnWayToNoJob;

  SessionErrors(
      UserIdentity user,
      StatementExecutor executor,
      SessionSettings settings,
      TransactionBlock transaction,
      KeyedBatch batch,
      KeyOutcomes outcomes) {
    this.user = user;
    this.executor = executor;
    this.settings = settings;
    this.transaction = transaction;
    this.batch = batch;
    this.outcomes = outcomes;
  }

  void noteNewMessage() {
    isOnWayToNoJob = false;
  }

  void noteNext(SqlStatement statement) {
    isOnWayToNoJob =
        statement instanceof SqlStatement.OnConnection(String _, ConnectionCommand command)
            && (command instanceof ConnectionCommand.Deallocate
                || command instanceof ConnectionCommand.Close
                || command instanceof ConnectionCommand.Fetch);
  }

  /** For a request that is about to run. Returns whether it has a key. */
  boolean noteRunning(StatementRequest request, Supplier<OptionalLong> job) {
    Optional<String> text =
        Optional.of(request.statement())
            .filter(own -> !own.equals(SessionWorkspaces.COMMIT))
            .map(SqlStatement::text);
    keyed = request.jobSettings().key().map(key -> new KeyedStatement(key, text, job));
    return keyed.isPresent();
  }

  /** Says that the next error does not concern the key of the latest request. */
  void noteKeyUnused() {
    keyed = Optional.empty();
  }

  boolean isSettled(StowageException error) {
    return error.equals(latestSettled);
  }

  /** See {@link ClientSession#settle}. */
  StowageException settle(StowageException error) {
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

  /** A key that waits for the next job is not used up by an error of anything else. */
  StowageException settleAfterRun(StowageException error) {
    return keyed.isPresent() ? settle(error) : failTransaction(error);
  }

  /** Records a text that never got as far as being executed, and settles its error. */
  StowageException failBeforeRunning(String text, StowageException error) {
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

  StowageException failTransaction(StowageException error) {
    StowageException told = error.equals(latestSettled) ? error : transaction.fail(error);
    latestSettled = told;
    batch.noteError(told);
    batch.endPartUnlessIn(transaction);
    return told;
  }
}
