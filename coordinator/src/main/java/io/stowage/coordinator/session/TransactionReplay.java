package io.stowage.coordinator.session;

import com.google.common.collect.Iterables;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.KeptReplies;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.KeptRowStream;
import io.stowage.coordinator.request.KeyMismatchException;
import io.stowage.coordinator.request.RepeatCheck;
import io.stowage.coordinator.request.RepeatedReply;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A sending whose key has been committed. It publishes nothing: each statement gets the reply that
 * the first sending got, and COMMIT checks that they were the same statements. A query without a
 * recorded reply gets the error which says that the work has been committed.
 */
final class TransactionReplay implements TransactionSending {
  private final RepeatCheck check;
  private final KeyHolder first;
  private final TransactionWorkspace workspace;
  private final KeyOutcomes outcomes;
  private final QueryOccurrences queries = new QueryOccurrences();
  private final ReplayedTemporaryWrites temporaryWrites;
  private final List<KeptResult> unread;
  private final ReplayedRowCounts rowCounts;

  /** The latest error, as one that says that the key has been committed. */
  private Optional<StowageException> lastError = Optional.empty();

  /** Whether an error of its own may have made its client leave statements out. */
  private boolean hasOwnError;

  /** What a COMMIT must repeat. It differs from {@link #check} for a {@link RolledBackPart}. */
  private RepeatCheck published;

  private boolean hasReadAnew;
  private boolean writesOtherTable;

  private record DiscardingSink(Supplier<CommandTag> outcome) implements CopyInSink {
    @Override
    public void write(ByteBuffer bytes) {
      bytes.position(bytes.limit());
    }

    @Override
    public CommandTag finish() {
      return outcome.get();
    }

    @Override
    public void close() {}
  }

  TransactionReplay(RepeatCheck check, TransactionWorkspace workspace, KeyOutcomes outcomes) {
    this.check = check;
    this.published = check;
    this.first = check.holder();
    this.workspace = workspace;
    this.outcomes = outcomes;
    this.temporaryWrites = new ReplayedTemporaryWrites(workspace, outcomes);
    this.rowCounts = new ReplayedRowCounts(check, outcomes);
    this.unread = new ArrayList<>(first.replies().results());
  }

  void commitAs(RepeatCheck part) {
    published = part;
  }

  KeyHolder first() {
    return first;
  }

  @Override
  public StatementReply query(StatementRequest request) {
    String query = queries.next(request);
    Optional<StowageException> error = firstError(kept -> kept.queries().contains(query));
    if (error.isPresent()) {
      throw error.get();
    }
    String digest = KeptRowStream.digestOf(request);
    int next = Iterables.indexOf(unread, result -> result.request().equals(digest));
    if (next < 0) {
      throw check.committed("has a query whose rows were not kept");
    }
    return KeptRowStream.replyTo(request.statement(), unread.remove(next));
  }

  @Override
  public StatementReply write(StatementRequest request, int number) {
    Optional<StowageException> error = firstError(kept -> kept.writes().contains(number));
    if (error.isPresent()) {
      if (!first.replies().failedInputs().contains(number)) {
        throw error.get();
      }
      return new StatementReply.CopyIn(
          0,
          new DiscardingSink(
              () -> {
                throw error.get();
              }));
    }
    SqlStatement statement = request.statement();
    check.requireSameTargets(statement, outcomes::isPublished);
    long rows = rowCounts.of(statement, number);
    CommandTag tag = CommandTag.of(statement, rows);
    return writeTemporaryTables(request, number)
        .map(reply -> ForwardingCopyInSink.mappingTag(reply, _ -> tag))
        .orElseGet(
            () ->
                request.input().isPresent()
                    ? new StatementReply.CopyIn(0, new DiscardingSink(() -> tag))
                    : RepeatedReply.of(statement, first.job().id(), rows));
  }

  /** The first sending may have gone on to drop a temporary table of that name, or to make one. */
  @Override
  public boolean startsWithTemporary(StatementRequest write) {
    boolean wasTemporary = first.replies().temporaryWrites().contains(0);
    if (outcomes.isBatchDeclared() && !check.isOld()) {
      return wasTemporary;
    }
    return TransactionWorkspace.isTemporary(write.statement())
        || (wasTemporary
            && outcomes.hasTemporaryTablesOf(first.job(), write.jobSettings().scope().temporary()));
  }

  private Optional<StowageException> firstError(
      Predicate<KeptReplies.RecoveredError> isOfStatement) {
    return first.replies().errors().stream()
        .filter(isOfStatement)
        .findFirst()
        .map(error -> error.failure().toException());
  }

  /** Another session lacks the temporary tables of the first sending, and so writes its own. */
  private Optional<StatementReply> writeTemporaryTables(StatementRequest request, int number) {
    SqlStatement statement = request.statement();
    long session = request.jobSettings().scope().temporary();
    boolean isTemporary = TransactionWorkspace.isTemporary(statement);
    boolean wasTemporary =
        check.isOld() ? isTemporary : first.replies().temporaryWrites().contains(number);
    if (outcomes.hasTemporaryTablesOf(first.job(), session)) {
      return Optional.empty();
    }
    if (!isTemporary) {
      writesOtherTable |=
          wasTemporary && statement.changes().stream().anyMatch(outcomes::isPublished);
      return temporaryWrites.dropAmong(request);
    }
    return wasTemporary
        ? temporaryWrites.write(
            request,
            first.replies().temporarySources().getOrDefault(number, ""),
            check.isOld()
                ? OptionalLong.empty()
                : OptionalLong.of(RepeatedReply.rowCountOf(first, number)),
            Optional.ofNullable(published.holder().replies().temporaryOutcomes().get(number)))
        : Optional.empty();
  }

  /** Whether the first sending had this error too, and recovered from it. */
  boolean hadError(StowageException error) {
    List<JobFailure> forms =
        List.of(TransactionRun.keptFormOf(error), TransactionRun.generalFormOf(error));
    return first.replies().errors().stream().anyMatch(own -> forms.contains(own.failure()));
  }

  /** What the client is told of an error. One that the first sending did not have is no outcome. */
  StowageException explain(StowageException error, boolean isRecoverable) {
    StowageException committed =
        error.state().leavesOutcomeUnknown() ? error : KeyOutcomes.outcomeOf(first.job(), error);
    boolean isReplayed = isRecoverable && hadError(error);
    lastError = Optional.of(committed);
    hasOwnError |= !isReplayed;
    return isReplayed ? error : committed;
  }

  /** What a ROLLBACK is told, if its client has seen nothing but definite errors. */
  Optional<StowageException> errorOfRollback() {
    return lastError.filter(_ -> !hasOwnError);
  }

  /** Notes that its client has had an answer from the catalogs as they are now. */
  void noteReadAnew() {
    hasReadAnew = true;
  }

  /**
   * Whether the same program may have sent other writes this time. An error in describing a
   * statement belongs to no write or query, and so may have stayed away.
   */
  private boolean mayHaveTakenAnotherCourse() {
    return hasReadAnew
        || first.replies().errors().stream()
            .anyMatch(error -> error.writes().isEmpty() && error.queries().isEmpty());
  }

  /**
   * The first sending rolled this work back and then sent it again, perhaps with another result.
   */
  private void requireSameReplies(SubmissionFingerprint fingerprint) {
    KeyHolder part = published.holder();
    if (part.job().failure().isPresent()) {
      throw part.job().failure().get().toException();
    }
    if (!first.sent().data().equals(fingerprint.data())
        || !part.replies().tellsTheSameAs(first.replies())) {
      throw published.committed("has had the replies of a try that was rolled back");
    }
  }

  @Override
  public void commit(JobSettings settings, SubmissionFingerprint fingerprint) {
    try {
      published.require(fingerprint);
    } catch (KeyMismatchException e) {
      // The rest of a message is skipped after an error, so a true repeat may lack some writes.
      throw lastError
          .filter(_ -> hasOwnError)
          .orElse(
              mayHaveTakenAnotherCourse()
                      && !(fingerprint.statement().equals(first.sent().statement())
                          && fingerprint.data().equals(first.sent().data()))
                  ? check.committed(
                      "has other writes, perhaps because it has looked at what that job did")
                  : e);
    }
    if (!published.equals(check)) {
      requireSameReplies(fingerprint);
    }
    if (writesOtherTable) {
      throw check.mismatch(KeyMismatchException.OTHER_CONTEXT);
    }
    try {
      workspace.commit(settings.withKey(Optional.empty()), Optional.empty());
      if (!first.replies().temporaryWrites().isEmpty()) {
        outcomes.noteTemporaryTablesOf(first.job(), settings.scope().temporary());
      }
    } catch (StowageException e) {
      throw KeyOutcomes.outcomeOf(first.job(), e);
    }
    if (!rowCounts.wereAllKnown()) {
      throw check.committed("has a write whose row count was not kept");
    }
  }
}
