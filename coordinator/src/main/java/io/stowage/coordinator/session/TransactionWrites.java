package io.stowage.coordinator.session;

import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.KeyMismatchException;
import io.stowage.coordinator.request.RepeatCheck;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/**
 * Runs the jobs of one transaction, under its key if it has one. The key is claimed before the
 * first job, which makes the transaction a {@link TransactionRun} or a {@link TransactionReplay}.
 *
 * <p>A statement that cannot be private, such as CREATE USER or COPY to a URL, is published when it
 * returns. It gets a key too, so that it does not run again when the transaction is sent again:
 *
 * <pre>
 * BEGIN; SET job_key = 'k'; COPY t TO url; DELETE FROM t; COMMIT    COPY is "k", and COMMIT "k (part 2)"
 * BEGIN; SET job_key = 'k'; INSERT ...; COPY t TO url; COMMIT       COMMIT is "k", and COPY "k (part 2)"
 * </pre>
 */
final class TransactionWrites {
  private final KeyOutcomes outcomes;
  private final TransactionWorkspace workspace;
  private final HeldRows held;
  private TransactionFingerprint fingerprint = new TransactionFingerprint();

  /** The key as the client set it, and how many have been made of it. */
  private Optional<String> givenKey = Optional.empty();

  private int parts = 1;

  /** The key of the COMMIT. */
  private Optional<String> key = Optional.empty();

  private Optional<TransactionSending> sending = Optional.empty();
  private long startedAtNanos;
  private boolean hasReadCatalogs;
  private boolean isBranch;

  /** The first write that was told the failure of the key's job, and stands for those after it. */
  private Optional<SqlStatement> refusedWrite = Optional.empty();

  /** What it was told in place of starting, because its key has a job that has not succeeded. */
  private Optional<StowageException> earlierFailure = Optional.empty();

  /** Present in a declared batch, as is the key once the transaction has started. */
  private Optional<RolledBackPart> rollback = Optional.empty();

  private Optional<String> rollbackKey = Optional.empty();

  /** The latest error of a run that a savepoint could undo. It is the outcome after a ROLLBACK. */
  private Optional<StowageException> recoverableError = Optional.empty();

  TransactionWrites(
      KeyOutcomes outcomes,
      WorkspaceSlot slot,
      Function<StatementRequest, StatementReply> job,
      HeldRows.Session session) {
    this.outcomes = outcomes;
    this.workspace = new TransactionWorkspace(slot, new TransactionChanges(), job);
    this.held = new HeldRows(session, workspace);
  }

  HeldRows held() {
    return held;
  }

  TransactionChanges changes() {
    return workspace.changes();
  }

  Optional<String> givenKey() {
    return givenKey;
  }

  /** Whether it has had a query or a write. */
  boolean hasStarted() {
    return sending.isPresent() || parts > 1;
  }

  /** Until it starts, a transaction can be given a key, or another one. */
  void adopt(String other) {
    if (!hasStarted()) {
      refusedWrite = refusedWrite.filter(_ -> givenKey.equals(Optional.of(other)));
      earlierFailure = earlierFailure.filter(_ -> givenKey.equals(Optional.of(other)));
      givenKey = Optional.of(other);
      key = givenKey;
    }
  }

  /**
   * Gives a run the key that came too late in its batch to be seen ahead. Returns false if it
   * cannot take one, or if the key has a job.
   */
  boolean adoptLate(String other) {
    boolean isGranted =
        givenKey.isEmpty() && parts == 1 && outcomes.claim(other, workspace).isEmpty();
    if (isGranted) {
      givenKey = Optional.of(other);
      key = givenKey;
    }
    return isGranted;
  }

  /** Says that it is too late for {@link #adoptLate}, if the transaction has started. */
  void noteNoLateKey() {
    if (hasStarted() && givenKey.isEmpty()) {
      fingerprint.onlyCount();
    }
  }

  /**
   * The client has gone on to another key, so no later error may tell it of this one's outcome. It
   * can only roll back, since going on would publish a part of the work without a key.
   */
  void abandonReplay() {
    if (isReplay()) {
      key = Optional.empty();
      sending = Optional.of(new TransactionRun(workspace, outcomes));
      changes().releaseAll();
    }
  }

  boolean hasRecoverableError() {
    return recoverableError.isPresent();
  }

  /** Makes this the outcome of the coming rollback, if that has one. */
  void replaceRecoverableError(StowageException error) {
    recoverableError = recoverableError.map(_ -> error);
  }

  Optional<StowageException> earlierFailure() {
    return earlierFailure.filter(_ -> !hasStarted());
  }

  boolean isReplay() {
    return replay().isPresent();
  }

  /** The job that this may be a repeat of, if it goes on with that statement and key. */
  Optional<KeyHolder> earlierSending(Optional<String> upcomingKey, SqlStatement next) {
    if (sending.isPresent()) {
      return replay().map(TransactionReplay::first);
    }
    Optional<String> own = hasStarted() ? key : upcomingKey;
    return own.flatMap(outcomes::holderOf)
        .map(
            part ->
                rollback
                    .flatMap(it -> it.find(own.orElseThrow(), next))
                    .map(RepeatCheck::holder)
                    .orElse(part));
  }

  /** Whether a write is only to be replayed, so that this error in preparing it does not count. */
  boolean replaysDespite(SqlStatement write, StowageException error) {
    return key.isPresent()
        && start(write) instanceof TransactionReplay replay
        && !replay.hadError(error);
  }

  /** Drivers need such queries, so they always run. A repeat may then take another course. */
  void noteQueryOfCatalogs() {
    hasReadCatalogs = true;
  }

  void openBranch() {
    if (sending.isEmpty()) {
      beginAfter(Optional.empty());
    }
    workspace.slot().open();
    isBranch = true;
  }

  StatementReply run(StatementRequest sent) {
    SqlStatement statement = sent.statement();
    sent.jobSettings().key().ifPresent(this::adopt);
    if (statement.changes().isEmpty() && TransactionChanges.describeChange(statement).isPresent()) {
      return publishAsPart(sent);
    }
    if (!ClientSession.isWork(statement)) {
      return workspace.read(sent);
    }
    TransactionSending own = start(statement);
    StatementRequest request = sent.with(sent.jobSettings().withKey(key));
    if (statement.changes().isEmpty()) {
      key.ifPresent(_ -> fingerprint.addQuery(request));
      return own.query(request);
    }
    if (HeldRows.mayContinue(statement)) {
      return new GatheredWriteRunner(workspace, fingerprint, own, held).run(request);
    }
    StatementReply reply = own.write(request, fingerprint.addWrite(request, own));

    return fingerprint.addingInput(request, reply);
  }

  /** {@code settings} are those of the session. */
  void commit(JobSettings settings) {
    held.endSeries();
    if (earlierFailure().isPresent()) {
      // Its client has taken that for an error of single statements, and returned to savepoints.
      throw earlierFailure().get();
    }
    if (hasReadCatalogs) {
      replay().ifPresent(TransactionReplay::noteReadAnew);
    }
    if (!fingerprint.isEmpty() || isReplay() || isBranch) {
      long transaction = workspace.slot().number();
      try {
        sending.orElseThrow().commit(settings.withKey(key), fingerprint.finish());
      } catch (StowageException e) {
        throw giveWay(transaction, e);
      }
    }
  }

  /**
   * What the client is to be told in place of an error. See {@link KeyOutcomes}.
   *
   * @param isRecoverable whether a savepoint could undo it
   */
  StowageException settle(StowageException error, boolean isRecoverable) {
    recoverableError = Optional.empty();
    if (key.isEmpty() || error instanceof KeyMismatchException) {
      return error;
    }
    StowageException told =
        outcomes.answer(
            error,
            () -> {
              if (sending.isEmpty()) {
                begin(outcomes.claim(key.orElseThrow(), workspace), error);
              }
              return sending.orElseThrow() instanceof TransactionRun run
                  ? settle(run, error, isRecoverable)
                  : error;
            });
    return replay()
        .map(replay -> replay.explain(error, isRecoverable))
        .orElseGet(() -> giveWay(workspace.slot().number(), told));
  }

  private StowageException giveWay(long transaction, StowageException error) {
    Duration age = Duration.ofNanos(System.nanoTime() - startedAtNanos);
    return key.filter(_ -> transaction != 0)
        .map(own -> outcomes.giveWay(own, transaction, age, error))
        .orElse(error);
  }

  private StowageException settle(
      TransactionRun run, StowageException error, boolean isRecoverable) {

    if (!isRecoverable) {
      return outcomes.fail(key.orElseThrow(), workspace, run.textOfFailure(), error);
    }
    run.noteError(error);
    outcomes.renewClaim(key.orElseThrow(), workspace, run.textOfFailure(), Optional.of(error));
    recoverableError = Optional.of(error);
    return error;
  }

  /** For a ROLLBACK TO after an error, which it takes out of the claim. */
  void recover() {
    if (key.isPresent() && sending.isPresent() && !isReplay()) {
      outcomes.renewClaim(key.get(), workspace, "", Optional.empty());
    }
  }

  /**
   * For a ROLLBACK. Its client may take an earlier error for the outcome, since drivers return to
   * savepoints by themselves. Gives an error if that cannot be made the outcome.
   */
  Optional<StowageException> giveUp() {
    return replay()
        .flatMap(TransactionReplay::errorOfRollback)
        .or(() -> recoverableError.map(error -> settle(error, false)))
        .filter(told -> told.state().leavesOutcomeUnknown());
  }

  void recordRollbackAs(int number) {
    rollback = Optional.of(new RolledBackPart(number, outcomes, workspace));
  }

  /** For a ROLLBACK that follows no error. */
  void recordRollback(JobSettings settings) {
    if (rollbackKey.isPresent()
        && parts == 1
        && sending.orElseThrow() instanceof TransactionRun run) {
      rollback.orElseThrow().keep(rollbackKey.get(), run, settings, fingerprint.finish());
    }
  }

  private Optional<TransactionReplay> replay() {
    return sending.filter(TransactionReplay.class::isInstance).map(TransactionReplay.class::cast);
  }

  /** Claims the key, unless that has been done. */
  private TransactionSending start(SqlStatement first) {
    if (sending.isEmpty()) {
      Optional<RepeatCheck> taken = key.flatMap(own -> outcomes.claimOnceSettled(own, workspace));
      Optional<RepeatCheck> rolledBack =
          taken.flatMap(part -> rollback.flatMap(it -> it.find(part.key(), first)));
      if (rolledBack.isPresent()) {
        beginAfter(rolledBack);
        replay().orElseThrow().commitAs(taken.orElseThrow());
      } else if (taken.isPresent() && taken.get().holder().job().failure().isPresent()) {
        refusedWrite =
            refusedWrite.or(() -> Optional.of(first).filter(it -> !it.changes().isEmpty()));
        earlierFailure =
            Optional.of(KeyOutcomes.failureFor(refusedWrite.orElse(first), taken.get()));
        throw earlierFailure.get();
      } else {
        beginAfter(taken);
        rollbackKey = key.flatMap(part -> rollback.map(it -> it.keyOf(part, first)));
      }
    }
    return sending.orElseThrow();
  }

  /** For a transaction whose first statement has failed before it could run. */
  private void begin(Optional<RepeatCheck> taken, StowageException error) {
    if (taken.isPresent() && taken.get().holder().job().state() != JobState.DONE) {
      earlierFailure = Optional.of(KeyOutcomes.outcomeOf(taken.get().holder().job(), error));
      throw earlierFailure.get();
    }
    beginAfter(taken);
  }

  private void beginAfter(Optional<RepeatCheck> committed) {
    startedAtNanos = System.nanoTime();
    sending =
        Optional.of(
            committed
                .<TransactionSending>map(check -> new TransactionReplay(check, workspace, outcomes))
                .orElseGet(() -> new TransactionRun(workspace, outcomes)));
  }

  private StatementReply publishAsPart(StatementRequest request) {
    parts++;
    Optional<String> own = givenKey.map(whole -> KeyedBatch.partOf(whole, "part " + parts));
    if (fingerprint.writes() == 0 && key.isPresent()) {
      // It takes over the transaction's key, and the rest starts anew under the next.
      if (sending.isPresent() && sending.get() instanceof TransactionRun run) {
        request = request.after(run.replies());
      }
      Optional<String> next = own;
      own = key;
      key = next;
      workspace.slot().close();
      sending = Optional.empty();
      recoverableError = Optional.empty();
      fingerprint = new TransactionFingerprint();
    } else if (isReplay() && own.flatMap(outcomes::holderOf).isEmpty()) {
      // The writes before it were skipped, so it would publish a part of other work, or run twice.
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "this statement cannot be rolled back, and no earlier sending of it is known, so it has not run");
    }
    StatementRequest part = request.with(workspace.within(request.jobSettings(), own));
    return changes().runPublished(request.statement(), () -> workspace.job().apply(part));
  }
}
