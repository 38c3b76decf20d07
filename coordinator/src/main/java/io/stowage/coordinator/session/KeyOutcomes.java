package io.stowage.coordinator.session;

import com.google.common.collect.Comparators;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.SourceObject;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.RepeatCheck;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.StoredObject;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.Table;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** The pauses after so many add up to about a minute. */
  private static final int MOST_REFUSALS = 21;

  private final UserIdentity user;
  private final StatementExecutor executor;
  private final SessionSettings settings;
  private final CancellableWork cancellable;
  private volatile boolean isClientGone;

  /** The jobs of other sessions whose temporary tables this one has written again, and where. */
  private final Map<Long, Long> rewrittenJobs = new HashMap<>();

  KeyOutcomes(
      UserIdentity user,
      StatementExecutor executor,
      SessionSettings settings,
      CancellableWork cancellable) {
    this.cancellable = cancellable;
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

  Optional<KeyHolder> holderOf(String key) {
    return executor.holderOfKey(user, key);
  }

  void noteTemporaryTablesOf(JobRecord job, long workspace) {
    rewrittenJobs.put(job.id(), workspace);
  }

  boolean hasTemporaryTablesOf(JobRecord job, long workspace) {
    return workspace != 0
        && (job.submission().temporaryTables() == workspace
            || rewrittenJobs.getOrDefault(job.id(), 0L) == workspace);
  }

  boolean isBatchDeclared() {
    return settings.get(SettingDefinition.JOB_KEY_SCOPE).equals("batch");
  }

  List<StoredObject> listFiles(JobSettings within, SqlStatement.CopyFromFiles copy) {
    return cancellable.call(_ -> executor.listFiles(within, copy));
  }

  Optional<Table> findTable(SessionScope scope, String name) {
    return executor.workspaces().findTable(scope, name);
  }

  List<JobRecord> jobsOfTransaction(JobRecord commit) {
    return executor.workspaces().jobsOfTransaction(commit.id());
  }

  boolean isPublished(String table) {
    return executor.workspaces().isPublished(table);
  }

  List<SourceObject> sourcesOf(StatementRequest request) {
    return executor.workspaces().sourcesOf(request);
  }

  /**
   * A digest of the versions of the published objects whose rows a write reads, or "" if there are
   * none.
   */
  String publishedSourcesOf(StatementRequest write) {
    if (write.statement() instanceof SqlStatement.CreateView
        || write.statement() instanceof SqlStatement.CreateTable) {
      return "";
    }
    List<String> versions =
        sourcesOf(write).stream()
            .filter(source -> !source.isTemporary())
            .map(source -> source.id() + "@" + source.version())
            .toList();
    return versions.isEmpty() ? "" : JobSubmissionCodec.digestOf(versions.toString());
  }

  /**
   * Runs a job of a repeat, whose client cannot be told to try again later. It waits a while for
   * room in the queue.
   */
  StatementReply onceAdmitted(Supplier<StatementReply> job) {
    for (int refusals = 0; ; refusals++) {
      try {
        return job.get();
      } catch (StowageException e) {
        if (e.state() != SqlState.INSUFFICIENT_RESOURCES || refusals == MOST_REFUSALS) {
          throw e;
        }
      }
      Duration pause = POLL_INTERVAL.multipliedBy(refusals + 1L);
      cancellable.run(cancellation -> cancellation.sleep(pause));
    }
  }

  /**
   * Claims a key for a transaction, which then has a workspace. Otherwise returns the key's job.
   */
  Optional<RepeatCheck> claim(String key, TransactionWorkspace workspace) {
    return switch (executor.workspaces().claim(keyed(key, workspace), COMMIT, Optional.empty())) {
      case SessionWorkspaces.Claim.Granted(SessionWorkspaces.WorkspaceHandle opened) -> {
        workspace.slot().hold(opened);
        yield Optional.empty();
      }
      case SessionWorkspaces.Claim.Taken(KeyHolder holder) ->
          Optional.of(new RepeatCheck(key, holder));
    };
  }

  /** Likewise, but waits while a job that was sent by itself is running under the key. */
  Optional<RepeatCheck> claimOnceSettled(String key, TransactionWorkspace workspace) {
    Optional<RepeatCheck> taken = claim(key, workspace);
    while (taken.isPresent() && !taken.get().holder().job().ended()) {
      JobRecord running = taken.get().holder().job();
      cancellable.run(cancellation -> executor.workspaces().awaitEnd(running, cancellation));
      taken = claim(key, workspace);
    }
    return taken;
  }

  /**
   * Puts an error into a transaction's claim, or takes it out. Throws if the claim has been lost.
   */
  void renewClaim(
      String key, TransactionWorkspace workspace, String text, Optional<StowageException> error) {
    var _ = executor.workspaces().claim(keyed(key, workspace), text, error.map(JobFailure::of));
  }

  /** Makes an error the outcome of a transaction. Throws if its claim has been lost. */
  StowageException fail(
      String key, TransactionWorkspace workspace, String text, StowageException error) {
    return executor
        .recordFailure(keyed(key, workspace), text, error)
        .map(holder -> outcomeOf(holder.job(), error))
        .orElse(error);
  }

  /**
   * Holds back the error of a sending whose key a later one has taken, until that one has ended.
   * Two clients that both send again at once would otherwise roll each other back for ever. It
   * waits for at most twice the sending's age, so each such round is twice as long as the last.
   *
   * @param transaction the number of its workspace
   */
  StowageException giveWay(String key, long transaction, Duration age, StowageException error) {
    JobSettings sending =
        settings
            .forJob(user)
            .within(new SessionScope(0, transaction), NameResolution.PUBLIC)
            .withKey(Optional.of(key));
    if (!isTakenOver(error)) {
      return error;
    }
    try {
      return cancellable.call(
          cancellation -> {
            StowageException told = error;
            for (Duration left = age.multipliedBy(2);
                left.isPositive() && isTakenOver(told);
                left = left.minus(POLL_INTERVAL)) {
              cancellation.sleep(Comparators.min(left, POLL_INTERVAL));
              told = errorOfClaim(sending).orElse(told);
            }
            return told;
          });
    } catch (StowageException _) {
      return error;
    }
  }

  private static boolean isTakenOver(StowageException error) {
    return JobFailure.of(error).equals(JobFailure.TAKEN_OVER);
  }

  /** The claim of a sending that has been rolled back changes nothing, and tells why it was. */
  private Optional<StowageException> errorOfClaim(JobSettings sending) {
    try {
      var _ = executor.workspaces().claim(sending, COMMIT, Optional.empty());
      return Optional.empty();
    } catch (StowageException e) {
      return Optional.of(e);
    }
  }

  /** What a transaction is told at its first statement if its key's job has failed. */
  static StowageException failureFor(SqlStatement first, RepeatCheck check) {
    return first.changes().isEmpty() || maySend(check.holder(), first.text())
        ? check.holder().job().failure().orElseThrow().toException()
        : check.mismatch(RepeatCheck.OTHER_STATEMENT);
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
            executor
                .recordFailure(
                    settings.forJob(user).withKey(Optional.of(key)), text.orElse(COMMIT), error)
                .filter(holder -> text.map(own -> maySend(holder, own)).orElse(true))
                .map(holder -> outcomeOf(holder.job(), error))
                .orElse(error));
  }

  /**
   * For an error that came before a key could take effect. It does not use the key up, since the
   * client may have meant that for its next job.
   */
  StowageException unlessTaken(String key, StowageException error) {
    return answer(
        error,
        () ->
            holderOf(key)
                .map(KeyHolder::job)
                .filter(
                    job -> job.failure().stream().allMatch(it -> it.state().leavesOutcomeUnknown()))
                .map(job -> outcomeOf(job, error))
                .orElse(error));
  }

  /** An error that leaves the outcome unknown needs no settling, nor one that nobody is told. */
  StowageException answer(StowageException error, Supplier<StowageException> settled) {
    try {
      return isClientGone || error.state().leavesOutcomeUnknown() ? error : settled.get();
    } catch (StowageException unsettled) {
      return unsettled;
    }
  }

  private JobSettings keyed(String key, TransactionWorkspace workspace) {
    return workspace.within(settings.forJob(user), Optional.of(key));
  }

  /** Whether a text may be another sending of the holder, or of a part of its transaction. */
  private static boolean maySend(KeyHolder holder, String text) {
    return Stream.of(text, COMMIT)
        .map(JobSubmissionCodec::digestOf)
        .anyMatch(holder.sent().statement()::equals);
  }

  static StowageException outcomeOf(JobRecord holder, StowageException error) {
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
