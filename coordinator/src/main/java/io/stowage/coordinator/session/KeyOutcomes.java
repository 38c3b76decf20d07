package io.stowage.coordinator.session;

import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.SessionScope;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Decides what a client is told when something that it sent under a job key has failed.
 *
 * <p>A definite error says that nothing was published under the key, or ever will be, and the
 * client then uses a new one. But the same job may have been sent before, and may have succeeded or
 * still be on its way. So the error is first made the key's outcome in the catalog:
 *
 * <pre>
 * the key was free                      the error, which now fences every other sending
 * its job has failed                    that job's error
 * its job has succeeded, or still may   40003
 * </pre>
 */
final class KeyOutcomes {
  private static final String COMMIT = SessionWorkspaces.COMMIT.text();

  private final UserIdentity user;
  private final StatementExecutor executor;
  private final SessionSettings settings;
  private volatile boolean isClientGone;

  KeyOutcomes(UserIdentity user, StatementExecutor executor, SessionSettings settings) {
    this.user = user;
    this.executor = executor;
    this.settings = settings;
  }

  /**
   * From now on no client sees an error, so none is the outcome of a key. Any thread may call this.
   */
  void noteClientGone() {
    isClientGone = true;
  }

  /** The job that has succeeded under the key, if one has. */
  Optional<JobRecord> committed(String key) {
    return executor
        .holderOfKey(user, key)
        .map(KeyHolder::job)
        .filter(job -> job.state() == JobState.DONE);
  }

  /** See {@link SessionWorkspaces#watchKey}. */
  boolean watch(String key, long transaction) {
    Optional<SessionWorkspaces> catalog = executor.workspaces();
    catalog.ifPresent(own -> own.watchKey(transaction, user, key));
    return catalog.isPresent();
  }

  /**
   * The key's error, if that was recorded for one of these statements before anything had run.
   * Nobody could tell then whether more would follow before the Sync.
   */
  Optional<StowageException> earlyFailure(String key, Set<String> statementDigests) {
    return executor
        .holderOfKey(user, key)
        .filter(holder -> holder.statement().filter(statementDigests::contains).isPresent())
        .map(KeyHolder::job)
        .filter(job -> job.target().isEmpty() && job.attempt().isEmpty())
        .flatMap(JobRecord::failure)
        .map(JobFailure::toException);
  }

  /**
   * The mismatch of a transaction, if its first write by itself has succeeded under the key. The
   * usual advice to choose another key could then double its rows.
   */
  Optional<StowageException> withWarningOfParts(
      String key, String firstWrite, StowageException mismatch) {
    // The history may have only the start of a text.
    return committed(key)
        .filter(job -> firstWrite.startsWith(job.submission().text()))
        .map(
            _ ->
                new StowageException(
                    mismatch.state(),
                    mismatch.getMessage()
                        + ", but first look at what has been written: that job may be the first of these writes, and a release before cluster version 5 ran the others without a key",
                    mismatch));
  }

  /**
   * For the error of one statement.
   *
   * @param text empty if the statement is not known
   */
  StowageException settle(String key, Optional<String> text, StowageException error) {
    return answer(
        error,
        () ->
            record(key, text.orElse(COMMIT), error)
                .filter(holder -> text.map(own -> maySend(holder, own)).orElse(true))
                .map(holder -> outcomeOf(holder.job(), error))
                .orElse(error));
  }

  /**
   * For an error in a transaction. One that is {@code recoverable}, by way of a savepoint, is no
   * outcome yet. Nor is any in a transaction that a fault has rolled back, whatever it says.
   */
  StowageException settle(
      String key, String text, SessionScope scope, boolean recoverable, StowageException error) {
    return answer(
        error,
        () -> {
          if (!scope.equals(SessionScope.NONE)
              && executor.workspaces().orElseThrow().isLost(user, scope)) {
            return JobFailure.LOST_TRANSACTION.toException();
          }
          return recoverable
              ? committed(key).map(job -> outcomeOf(job, error)).orElse(error)
              : record(key, text, error)
                  .map(holder -> outcomeOf(holder.job(), error))
                  .orElse(error);
        });
  }

  /**
   * For a recoverable error, which its client may yet take for the outcome. See {@link
   * SessionWorkspaces#holdFailure}.
   */
  StowageException hold(String key, String text, WorkspaceSlot workspace, StowageException error) {
    return answer(
        error,
        () -> {
          workspace.open();
          JobSettings keyed = settings.forJob(user).withKey(Optional.of(key));
          return executor
                  .workspaces()
                  .orElseThrow()
                  .holdFailure(workspace.number(), keyed, text, error)
              ? unlessTaken(key, error)
              : JobFailure.LOST_TRANSACTION.toException();
        });
  }

  /**
   * For an error that came before a key could take effect. It does not use the key up, since the
   * client may have meant that for its next job.
   */
  StowageException unlessTaken(String key, StowageException error) {
    return answer(
        error,
        () ->
            executor
                .holderOfKey(user, key)
                .map(KeyHolder::job)
                .filter(
                    job -> job.failure().stream().allMatch(it -> it.state().leavesOutcomeUnknown()))
                .map(job -> outcomeOf(job, error))
                .orElse(error));
  }

  private StowageException answer(StowageException error, Supplier<StowageException> settled) {
    try {
      return isClientGone || error.state().leavesOutcomeUnknown() ? error : settled.get();
    } catch (StowageException unsettled) {
      return unsettled;
    }
  }

  private Optional<KeyHolder> record(String key, String text, StowageException error) {
    return executor.recordFailure(settings.forJob(user).withKey(Optional.of(key)), text, error);
  }

  /** Whether a text may be another sending of the holder, or of a part of its transaction. */
  private static boolean maySend(KeyHolder holder, String text) {
    return holder
        .statement()
        .map(
            digest ->
                Stream.of(text, COMMIT).map(JobSubmissionCodec::digestOf).anyMatch(digest::equals))
        .orElse(true);
  }

  private static StowageException outcomeOf(JobRecord holder, StowageException error) {
    if (holder.failure().isPresent()) {
      JobFailure first = holder.failure().get();
      return first.equals(JobFailure.of(error)) ? error : first.toException();
    }
    return new StowageException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "job %d, which has this key, %s, so do not send its work under a new key. This sending failed before the two could be compared, with %s: %s"
            .formatted(
                holder.id(),
                holder.ended() ? "has been committed" : "is still running",
                error.state().code(),
                error.getMessage()),
        error);
  }
}
